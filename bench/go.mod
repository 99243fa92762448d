module github.com/tessellate/peersample/bench

go 1.26.8

require (
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a
	github.com/tessellate/peersample v0.0.0
)

require (
	golang.org/x/crypto v0.55.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/tessellate/peersample => ../
