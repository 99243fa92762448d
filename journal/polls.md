# Polls

## Problem

A round exists to be polled. Over libp2p that took 23 to 48% of a core, a hundred times what drawing it does, nearly all of it
for opening connections to peers whose address and key the sampler had just proved.

All figures below are from a 32-thread AMD EPYC virtual machine with a load average of 100 to 240. Trust the ratios more than the values.

## Signed or sealed

`go -C bench test -run '^$' -bench Vote -cpu 1 -count 5 ./tradeoffs` times both ends of a vote with a 40-byte query and a 200-byte
reply, without the network. Figures are microseconds, the fastest of five runs, with the median in brackets. The signed rows run the
shipped core. The sealed ones are Noise NK from flynn/noise, with the quickest X25519 that we have, in `bench/tradeoffs/sealed_test.go`.
That has both ends' packets and sessions, but was never wired into a node.

| | Caller | Responder | Bytes | The responder keeps |
|---|---|---|---|---|
| Signed, a round checked together (shipped) | 21 (24) | 13 (14) | 388 | Nothing |
| Signed, each vote checked as it comes | 31 (35) | 12 (13) | 388 | Nothing |
| Sealed, a handshake for each vote | 102 (125) | 97 (119) | 402 | Nothing |
| Sealed, a session for a seating's four votes | 25 (27) | 24 (26) | 354 | A session for each caller |

The guess was that sealing would win on cost, since an earlier prototype had taken half the CPU of signatures. That prototype left out the
responder's fresh key, which made it a composition of our own. The standard pattern needs three curve operations at each end, and a
seating gives only four votes to spread them over. So signatures win on cost, and they also win on the rest:

- A flooder can make every query a handshake, which costs the responder seven signatures' time, and can fill the table of sessions.
- A restart voids a session as well as a cookie. A query that is asked again must not be sealed twice under one counter.
- Sealing uses the signing key for key agreement too, which needs an argument of its own.

Sealing would keep queries secret. Consensus votes are given to any stranger who asks, so that buys nothing.

## When to ask again

Attackers lose nothing, so every lost vote raises their counted share. These are 40,000 queries with round trips spread evenly from 20 to
300 ms, 1% loss each way and a timeout of 500 ms (`go test -v -run LossCosts ./internal/poll`, with the wait changed in the source).

| Ask again after | Votes | Hostile share, points over the sampled one | Queries repeated |
|---|---|---|---|
| Never | 98.26% | 0.17 | 0 |
| 200 ms | 99.97% | 0.00 | 34% |
| 250 ms | 99.67% | 0.03 | 18% |
| 300 ms (shipped) | 99.38% | 0.06 | 1.7% |

We began with 250 ms, and had not seen that it costs a sixth more traffic. An estimate of each peer's round trip was not built: a peer is
asked only four times, and attackers could steer an estimate over all peers. A poll in which over half are silent repeats nothing. At 60% loss
it therefore repeats 2.7% of its queries, where it usually repeats 1.9%.

## A flood

A crowd of 2,500 honestly sends a lone node 17 queries a second. A hundredfold flood from 1,100 prefixes is 7 a second from each at the mean
node, and 30 at a lone one. So no quota for prefixes tells them apart, and the sampler's own, of 2 a second, would not cover a crowd.
By the same arithmetic, equal shares of any budget under about 19,000 a second shed the crowd too. We chose to serve what cannot be told apart.

`go test -v -run Hundredfold ./internal/poll` gives the shares that are served at the first try. Honest callers outside the attackers'
prefixes, the crowd included, get 100% in every case. A neighbour is an honest caller inside one of those prefixes.

| The flood comes from | Mean node: flood served | Neighbours | Lone node: flood served | Neighbours |
|---|---|---|---|---|
| One address | 14% | 100% | 3% | 100% |
| One address in each of 1,100 prefixes | 91% | 100% | 23% | 99.5% |
| Five addresses in each | 100% | 100% | 93% | 100% |
| Every address of each | 100% | 100% | 95% | **94%** |
| Every address of five prefixes | 100% | 100% | 30% | **31%** |

The two bold figures miss the goal of 99%. Those attackers ask less often from each address than an honest caller does. Only a reserve that serves the
whole flood would help, and that would let the owner of one IPv6 allocation have a node sign 33,000 replies a second.

A real daemon under 33,300 queries a second, of which it served 10,000, took 34% of a core, grew by under 1 MiB, refused no round and gave its
honest callers all their votes (`BenchmarkVoter`). The worst rows of the table would have it serve three times as many. Loopback has too few prefixes to try that.

One signature over a hash tree of replies would make serving a flood about three times cheaper, by our estimate. The sampler's tree has 128-bit hashes, which
are too short once strangers choose the leaves' contents, and a second tree was not worth its code. It would not save a byte of the uplink either.

The reserve was later replaced by a budget that serves these floods: see [polls-and-files-read.md](polls-and-files-read.md).

## Waking

`go test -run '^$' -bench Voter -benchtime 80x ./cmd/peersample` measures a daemon that polls 80 peers a second and is polled as often. In its profile
the scheduler and its system calls take a third, signatures a fifth, the API a tenth, and the sampler a twentieth. So we tried letting packets gather
between wake-ups, in 926f9ef. These three ran side by side:

| Packets gather for | Share of a core, with `SetReply` | Answering each query through the API |
|---|---|---|
| No time (shipped) | 2.6% | 5.6% |
| 10 ms | 2.3% | 4.6% |
| 25 ms | 1.8% | 3.3% |

The longer wait saves under a third, and adds up to 50 ms to every round trip, on a local network too. We kept the prompt reply. It is the first thing to
try again if CPU matters more.

Two wrong guesses. A sleep in the reader does not stop wake-ups, since Go's poller wakes a thread for every packet on a socket that it watches; the first
driver had such a pause for floods, and was no slower without it. And the first run of the prototype saved only a tenth, because a one-shot epoll entry stays
armed unless its event is taken before the socket is read.

## The API

Answering each query is one plain call, `TakeQueries`, that carries the last answers and waits for the next queries. A stream of queries would have needed a
second call for each answer, or HTTP/2 in both directions, and could not tell a hung application from an idle one. The call is also the application's lease.

A node that has stopped answering leaves the samples by a condition of its own, beside `SetServing`. The first version renewed the lease of `SetServing`
instead, so each reply undid an operator's `set-serving false`.

Topics were left out. An application that has several questions puts the topic in the query, and answers each query itself.
