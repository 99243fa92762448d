// Package test runs the shipped daemon as its users do: behind routers and on
// broken links, which it builds from network namespaces, and beside the last
// release. It also holds docs/protocol.md to the code, and to a second node that
// was written from it. That one needs Python 3.11 and PyNaCl; see -python.
//
// The namespace tests need Linux, root, and Debian's iproute2, nftables, conntrack
// and miniupnpd-nftables. They are skipped without them, unless -all is given. No
// namespace is linked to the machine's own network.
//
//	go test ./test -all
//	go test ./test -run Routers -daemon /path/to/peersample
package test
