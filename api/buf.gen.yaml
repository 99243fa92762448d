# The plugins' versions are pinned in tools/go.mod. To run: go generate ./api
version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-connect-go]
    out: .
    opt: [paths=source_relative, simple]
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+size+unmarshal_unsafe]
