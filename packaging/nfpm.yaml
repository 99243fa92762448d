# Read by build.sh, from a folder that holds the binary and the completions.
name: peersample
arch: ${ARCH}
version: ${VERSION}
section: net
priority: optional
maintainer: The peersample project
homepage: https://github.com/tessellate/peersample
license: MIT
description: |-
  verified, prefix-fair random peers for consensus networks
  A daemon that hands a local application random peers which it has just
  verified, drawn evenly over IP prefixes, while attackers flood the network.
depends: [adduser]
umask: 0o022
contents:
  - {src: peersample, dst: /usr/bin/peersample, file_info: {mode: 0o755}}
  - {src: packaging/peersample.service, dst: /usr/lib/systemd/system/peersample.service}
  - {src: packaging/peersample.toml, dst: /etc/peersample/peersample.toml, type: config|noreplace}
  - {src: packaging/alerts.yml, dst: /usr/share/peersample/alerts.yml}
  - {src: docs/*.md, dst: /usr/share/doc/peersample/}
  - {src: LICENSE, dst: /usr/share/doc/peersample/copyright}
  - {src: completion.bash, dst: /usr/share/bash-completion/completions/peersample}
  - {src: completion.zsh, dst: /usr/share/zsh/vendor-completions/_peersample}
  - {src: completion.fish, dst: /usr/share/fish/vendor_completions.d/peersample.fish}
scripts:
  postinstall: packaging/deb/postinst.sh
  preremove: packaging/deb/prerm.sh
  postremove: packaging/deb/postrm.sh
