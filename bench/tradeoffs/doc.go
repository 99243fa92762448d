// Package tradeoffs holds, as benchmarks, the ways to rank a slot and to verify
// a peer that were weighed against each other, the rejected ones included.
//
//	go test -run '^$' -bench . ./tradeoffs
package tradeoffs
