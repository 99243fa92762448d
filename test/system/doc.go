// Package system runs the shipped daemon as its users do: behind routers and on broken links, which it
// builds from network namespaces, and beside earlier releases. It also runs it beside a second node, which
// was written from docs/protocol.md. That one needs Python 3.11 and PyNaCl; see -python.
//
// The namespace tests need Linux, root, and Debian's iproute2, nftables, conntrack
// and miniupnpd-nftables. They are skipped without them, unless -all is given. No
// namespace is linked to the machine's own network.
//
//	go test ./test/system -all
//	go test ./test/system -run Routers -daemon /path/to/peersample
package system
