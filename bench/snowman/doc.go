// Package snowman times AvalancheGo's own Snowman on polls, beside the same engine on a known list of validators.
//
// The nodes are real and embedded, on a network in memory. The benchmark is run as a test, since only a test can have virtual time:
//
//	go test -v -run Finality -nodes 100 -timeout 1h
package snowman
