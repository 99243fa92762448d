# One loop for the sampler and its polls

## The problem

A voter cost six times what a sampler does, and a fifth of that was waking for each packet. To be prompt, polls had a second socket with a kernel filter, a mailbox, two readers, a timer and a second lock. The filter is optional in Linux, and the second socket let another process bind the port.

This supersedes "Waking" in [polls.md](polls.md), and "Waking a node on the emulated network" in [voting.md](voting.md).

## The choice

Once packets may gather, nothing needs to wake for them. So the sampler's loop reads its one socket every 31 ms while the node votes, and runs its own timers as seldom as before. All of the parts above are gone, with the testbed's copy of them.

A flood of queries now shares the sampler's queue. The loop reads sooner under load, and an overflow gives the sampler's packets queues of their own, as in any flood. Under 33,300 queries a second a daemon gave and got every vote (`BenchmarkVoter`).

## Results

Four daemons of each build ran side by side, on an AMD EPYC virtual machine with a load average of about 200:

    steady -use vote -flood 0 old=B3DA1C1 new=THIS,hold=31ms floor=floor,floor,hold=31ms

| Three runs | b3da1c1 | Now | The floor |
|---|---|---|---|
| µs a vote | 301 to 310 | 180 to 184 | 126 to 132 |
| Share | 1 | 0.585, 0.598, 0.600 | 0.42 to 0.43 |
| Median poll | 302 to 303 ms | 334 to 337 ms | |
| Votes in time | 99.94 to 99.97% | 99.99 to 100% | |
| Context switches a second | 190 | 53 | 33 |

**The share depends on the host's load,** since a busy host makes wake-ups dearer. Earlier builds were measured on a quieter one, where b3da1c1 took 234 to 252 µs, and the final build was not:

| Change | Quieter host | Busy host |
|---|---|---|
| The loop reads every 25 ms (41f7dd1) | 0.81 | 0.72 |
| Every 31 ms; schedules wake with the loop; no spacing of packets without loss | 0.67, 0.70 | |
| The socket is inspected only with the sampler's timers, or under load | 0.66 | 0.61 |
| The final build | | 0.59 to 0.60 |

Eight gatherings of 31 ms fit the usual interval, so a scheduled poll needs no wake-up of its own. Seven would put the median poll within a millisecond or two of the 40 that we allow.

At first the votes in time fell to 99.95%: a third try at twice the patience came too late to count. It now comes at one and a half times.

What is left is signatures (30%), sending (16%), the API (14%), the scheduler (10%) and the sampler (9%). The goal of 0.4 is under the floor of this protocol.

## What lost

**A key for each seating.** `go -C bench test -run '^$' -bench Vote -cpu 1 ./tradeoffs` times both ends of a vote in a hot loop. A seating gives four votes.

| | Caller | Responder | Both |
|---|---|---|---|
| Signatures, as shipped, but with the key unpacked once | 20 µs | 16 µs | 36 µs |
| HPKE, from the standard library | 33 µs | 19 µs | 52 µs |
| Noise NK | 41 µs | 38 µs | 79 µs |

Both standard patterns make fresh keys, and four votes can't repay three or six curve operations. One agreement between two long-lived keys would, but we would have to bind those keys to the signing keys and frame the messages ourselves. That is a composition of our own, so it was not built.

**Keeping seated peers' keys unpacked** (d917cf5) saved 0.5 to 1.3% in the three runs above, and took 2 MiB. A first run had shown 4%, with the sampler's handshakes in the cache too.

**Fewer wake-ups for the timer of repeats.** It falls between two reads, so about half of the intervals have a ninth step. With all daemons on one core, where the build as shipped took 0.647 and the floor 0.455:

| Change, by itself | CPU | Median poll, after b3da1c1's | Why it lost |
|---|---|---|---|
| As shipped | 0.647 | 30 ms | |
| Repeat at the next read, after 343 ms | 0.637 | 42 ms | The median poll ends at that timer, and 40 ms is the limit |
| Divide the time until the next timer evenly | 0.643 | 31 ms | Two longer runs of eight daemons each gave it 0.997 and 1.001 of the shipped build |

**So the margin is thin.** The same code took 0.593 on three cores of a busy host. It took 0.724 on one core while the harness was starved, and the polls of both builds were 50 ms late. The profile is flat: signatures 36%, sending 18%, the Go scheduler and sleeping 10%, the API 8%, allocation and collection 8%, reading 4%. Nothing in the polls' own code is over 1%.

## What a core carries

`peersample-lab run voting` on three cores, which also carry the attackers, the clients and the judge.

| Voters a core | Cores busy | Votes in time | Promises |
|---|---|---|---|
| 50 | 72% | 98.7% | All held |
| 50 (seed 9312) | 75% | 97.5% | **Steady broke:** one node lost three polls in 10 s |
| 50 (seed 9312, with polls made up for) | 73% | 97.7% | **Steady broke:** two nodes lost four polls in the same 10 s |
| 75 (seed 247) | 90% | 97.1% | **Steady broke:** 26 nodes were slow, and 6 refused |

A node that stood still for an interval lost that poll for good. So a schedule whose reader was waiting now makes up for the last three that the node has missed. That did not cure seed 9312.

## Why seed 9312 broke

Both slow nodes were victims of the flood of queries, 2 of the 4 that the seed picks. We had guessed that their schedules' readers were held up. A build that logged each long step showed the loop instead. A step read up to 4,096 packets before it ran any timer. That is under 0.1 s of CPU, but on a full core a victim gets 3% of it. Its steps took up to 1.0 s at 50 voters a core, and 1.9 s and later 5.1 s at 60. Meanwhile no poll started or ended. Making up for those polls can't help, since they are still late.

The fault was to bound a step, and the flood's budget, by counts that assume a whole core. Now a step that has been reading for 31 ms runs the polls' timers. Until it has read everything, it also sheds the queries that only the budget would have served. The open rate and each prefix's quota stay. So the cost falls on honest callers in the flooders' prefixes, and only while the node can't keep up.

`TestAFloodCostsANodeThatIsShortOfCPUNeitherItsPaceNorItsVotes` asks 3,000 a second of a node that can answer 2,000:

| | Its own polls |
|---|---|
| Before | The first result came 7.7 s late, and the node was cut off |
| Timers during a long step | On time, with 580 of 600 votes missing |
| And shedding | On time, with at most 6 missing |

Every run of `voting` at 50 voters a core since then, on a machine that other work shared:

| Nodes, cores, seed | Busy: median, and worst 10 s | Steady | The other promises |
|---|---|---|---|
| 150, 3, 9312 | 78%, 100% | **Broke:** 95 nodes were slow, while the machine's load average passed 300 | Held |
| 50, 1, 9312 | 80%, 100% | **Broke:** 17 nodes were slow, 15 of them in the same 12 s. One was the victim | Held |
| 150, 3, 9312 | 79%, 97% | Held | Held |
| 50, 1, 9312 | 85%, 99% | Held | Held |
| 50, 1, 70419 | 85%, 98% | Held | Held |

Those two failures hit nodes that are no victims, on full cores. Compilers and tests were seen on these cores during the last three runs, and were not looked for in the first two. So other work is the likely cause, but that is not shown.
