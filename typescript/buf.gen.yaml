# Only types are generated, so the package has no dependency when it runs.
version: v2
inputs:
  - directory: ../api
    paths: [../api/peersample]
plugins:
  - local: protoc-gen-es
    out: src/gen
    opt: [target=dts, json_types=true]
