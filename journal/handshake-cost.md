# The cost of a handshake

## Problem

Each seating takes one signature by the peer and one check by us, and yields four samples. With the standard library that
is the largest cost of a node.

## Options

`go -C bench test -run '^$' -bench 'Sign|Verify|SharedKey|Model' -cpu 1 ./tradeoffs` runs them all. Figures are microseconds a
handshake: the fastest of five runs, with the median in brackets. The machine, a 32-thread Xeon virtual one, was busy, so
trust the ratios more than the values.

### Library and batches

| | Sign | Verify |
|---|---|---|
| Standard library | 25 (34) | 52 (80) |
| curve25519-voi | 14 (22) | 38 (55) |

| voi batch | 2 | 4 | 8 | 12 | 16 | 20 |
|---|---|---|---|---|---|---|
| All good | 48 (58) | 37 (45) | 32 (38) | 30 (36) | 30 (35) | 30 (35) |
| One bad | 81 (104) | 73 (91) | 67 (85) | 65 (83) | 65 (85) | 64 (69) |

A step of 100 ms brings two answers, and a batch of two is slower than checking singly. Batching pays only if answers
wait for company, and little is gained beyond 12. A bad signature costs the batch and then every single check, which is worse
than never batching. Attackers with 10% of draws would be in 88% of batches of 20.

### One signature over a step's nonces

The responder signs the root of a hash tree, and each answer carries its path. Verification is unchanged.

| Nonces | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| Signing, and hashing on both sides | 15 (17) | 8.0 (9.3) | 4.2 (4.9) | 2.3 (2.8) | 1.6 (1.9) | 1.3 (1.3) |
| Extra bytes an answer | 0 | 16 | 32 | 48 | 64 | 96 |

The guess was that this helps only a busy node. But most challenges go to nodes that are alone in their prefix, and those are
busy. With random arrivals and 100 ms steps, a model gives 0.41 signatures an answer at 1,500 nodes and 0.25 at 50,000. That
saves about 10 of a handshake's 44 µs. Challenges are padded to the answer's size, so the extra bytes are paid twice.

### X25519 and a MAC for peers met before

A known peer costs 1.5 (1.9) for both sides. A first meeting costs 92 (142) on top of the signed handshake. The hit rates
are modelled: 3% churn a minute, a key from a meeting in either direction, and a cache that forgets no live peer.

| Nodes | Hit rate | Live keys a node | Expected cost (signatures alone: 44) |
|---|---|---|---|
| 1,500 | 96% | 1,441 | 6 |
| 50,000 | 56% | 17,503 | 60 |

It wins in small networks and loses at the size that matters. It also needs a table that grows with identities, and an attacker
who changes keys makes every meeting a first one.

## Decision

voi, in batches: an answer waits up to 750 ms, or until 16 are waiting. Successors are sought seconds ahead, so the wait costs nothing.
After a bad signature a node checks singly for 30 s, which caps what an attacker can do at the cost of not batching.

The nonce tree is in (`internal/wire/tree.go`, commit 57e9ea8). Its path takes the room that the service key leaves, so one
signature covers 16 nonces with no service key, 4 with a key of 32 bytes, and only one with a key of 64.

The shared key is rejected, and remains as a benchmark.
