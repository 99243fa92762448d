# Read by build.sh, from a folder that holds the binary and what it has generated.
name: peersample
arch: ${ARCH}
version: ${VERSION}
section: net
priority: optional
maintainer: ${MAINTAINER}
homepage: https://github.com/tessellate/peersample
description: |-
  verified, prefix-fair random peers for consensus networks
  A daemon that hands a local application random peers which it has just
  verified, drawn evenly over IP prefixes, while attackers flood the network.
depends: [adduser, init-system-helpers (>= 1.54)]
umask: 0o022
contents:
  - {src: peersample, dst: /usr/bin/peersample, file_info: {mode: 0o755}}
  - {src: packaging/peersample.service, dst: /usr/lib/systemd/system/peersample.service}
  - {src: packaging/peersample-update.service, dst: /usr/lib/systemd/system/peersample-update.service}
  - {src: packaging/peersample-update.timer, dst: /usr/lib/systemd/system/peersample-update.timer}
  - {dst: /etc/peersample, type: dir}
  - {src: packaging/*.toml, dst: /usr/share/peersample/}
  - {src: packaging/alerts.yml, dst: /usr/share/peersample/alerts.yml}
  - {src: packaging/dashboard.json, dst: /usr/share/peersample/dashboard.json}
  - {src: sampler.proto, dst: /usr/include/peersample/v1/sampler.proto}
  - {src: man/*, dst: /usr/share/man/man1/}
  - {src: doc/*, dst: /usr/share/doc/peersample/}
  - {src: packaging/deb/lintian-overrides, dst: /usr/share/lintian/overrides/peersample}
  - {src: completion.bash, dst: /usr/share/bash-completion/completions/peersample}
  - {src: completion.zsh, dst: /usr/share/zsh/vendor-completions/_peersample}
  - {src: completion.fish, dst: /usr/share/fish/vendor_completions.d/peersample.fish}
scripts:
  postinstall: packaging/deb/postinst.sh
  preremove: packaging/deb/prerm.sh
  postremove: packaging/deb/postrm.sh
