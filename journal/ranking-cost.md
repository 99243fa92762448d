# The cost of ranking a reseeded slot

## Problem

A reseeded slot must find the best of all remembered prefixes under its new seed, 20 times a second. Each seating yields four
samples, and the whole budget for a sample is a few tens of microseconds.

## Options

All three are in `bench/tradeoffs/ranking_test.go`: `go -C bench test -run '^$' -bench Reseed -cpu 1 ./tradeoffs`.
Microseconds a reseeding, median (range) of five runs on a busy 32-thread Xeon virtual machine. Drawing the seed is included.

| Ranking | 1,200 prefixes | 12,000 | 35,000 | A sample, at 12,000 |
|---|---|---|---|---|
| SipHash of every prefix | 32 (28–36) | 337 (303–361) | 936 (746–1,110) | 84 |
| A secret tag for each prefix, one XOR and one multiplication for each slot | 1.6 (1.3–1.9) | 13.6 (13.6–17.9) | 44 (29–52) | 3.4 |
| Keyed walk (`internal/view`) | 0.07 (0.06–0.08) | 0.08 (0.07–0.09) | 0.09 (0.05–0.10) | 0.02 |

The walk hashes a counter to name cells of the memory, and a prefix ranks by its first appearance. Its time includes fetching
the winner's hosts, with one host a prefix, no empty cells and warm caches. The SipHash is `internal/keyed`'s, over three words;
one over a single word would be cheaper, and still the dearest by far.

All three are even: over 100,000 draws among 200 prefixes, chi-square is 190, 193 and 196 on 199 degrees of freedom.

## Decision

The walk. Plain SipHash alone would cost several times the handshake. Tags are affordable, but grow with the network, need
8 bytes a prefix and another scan for each silent winner, and rest on a mix that is no pseudo-random function.

The walk's price is that it cannot rank a newcomer by hashing it. A slot remembers the few empty or silent cells that it
passed, and a newcomer outranks the holder only if it lands in one of them.
