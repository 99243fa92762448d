#!/bin/sh
# Builds static Linux binaries and Debian packages, for amd64 and arm64.
# Usage: packaging/build.sh [OUT]    OUT defaults to dist/. Needs Go and git.
# VERSION overrides the version, which is otherwise the v* tag or the commit.
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
out=$(cd "${1:-$root/dist}" && pwd)
cd "$root"

if [ -z "${VERSION:-}" ]; then
	VERSION=$(git tag --points-at HEAD 'v[0-9]*' | tail -n 1)
	: "${VERSION:=0.0.$(git rev-list --count HEAD)+g$(git rev-parse --short HEAD)}"
fi
VERSION=${VERSION#v}

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
cp -R packaging LICENSE docs "$stage"
go build -C packaging/tools -o "$stage/nfpm" github.com/goreleaser/nfpm/v2/cmd/nfpm
for shell in bash zsh fish; do
	go run ./cmd/peersample completion "$shell" >"$stage/completion.$shell"
done

export ARCH VERSION
for ARCH in amd64 arm64; do
	CGO_ENABLED=0 GOOS=linux GOARCH=$ARCH go build -trimpath \
		-ldflags "-s -w -X github.com/tessellate/peersample/internal/daemon.release=$VERSION" \
		-o "$stage/peersample" ./cmd/peersample
	cp "$stage/peersample" "$out/peersample-linux-$ARCH"
	(cd "$stage" && ./nfpm package \
		--config packaging/nfpm.yaml --packager deb --target "$out/peersample_${VERSION}_$ARCH.deb")
done

cd "$out"
sha256sum peersample-linux-* "peersample_${VERSION}"_*.deb >SHA256SUMS
