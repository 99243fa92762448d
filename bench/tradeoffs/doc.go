// Package tradeoffs holds, as benchmarks, the ways to rank a slot, to verify a peer and to
// authenticate a vote that were weighed against each other, the rejected ones included.
//
//	go test -run '^$' -bench . ./tradeoffs
package tradeoffs
