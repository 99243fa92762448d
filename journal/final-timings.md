# Releases beside earlier ones

## 0.7.1 beside dc743fb and the first working commit

The builds took turns on idle 32-core virtual machines (AMD EPYC family 25), with each row on cores of its own. Cells list every run, in order.

### The daemon's costs

`bench/costs`, on a host that kept the machine waiting for under a second in each run.

| | dc743fb | 097e2909 | Share, of the medians | Must |
|---|---|---|---|---|
| The lab's flood, µs | 43.9, 43.6, 43.2 | 33.2, 33.3, 31.7 | **0.76** | 0.70 |
| Challenges | 134.1, 128.7, 130.4 | 62.0, 63.1, 62.1 | 0.48 | 0.55 |
| With fresh shares | 126.1, 124.9, 124.0 | 57.4, 57.7, 58.5 | 0.46 | 0.55 |
| A voter | 159.5, 151.0, 147.1 | 99.8, 101.4, 93.4 | 0.66 | 0.70 |
| At 20 rounds | 97.6, 96.2, 96.4 | 49.9, 46.4, 47.3 | 0.49 | 0.90 |
| 70 flooded samplers, all with today's client | 40.8, 39.3, 37.5 | 33.4, 33.6, 31.9 | 0.85 | |
| The library on four cores | 23.6, 23.9, 23.3 | 15.1, 15.9, 16.1 | 0.67 | |
| A voter's GB a month | 174, 174, 175 | 134, 134, 134 | 0.77 | 0.85 |
| A sampler's MiB, among 70 | 12.0, 11.9, 12.0 | 8.5, 8.4, 8.5 | 0.71 | 0.75 |
| A voter's MiB | 11.8, 11.7, 11.6 | 8.8, 8.9, 8.9 | 0.76 | |

**The flooded sampler misses its must,** as it did in 0.7.0.

### The library and discv5

`versus -systems peersample`, with seed 1. The must is to cost no more than 1accaed. The first machine's host was overcommitted, so we ran it all again on another.

| The cores' wait for the host, in a run | 1accaed, µs a sample | 097e2909 | Share, of the medians |
|---|---|---|---|
| 44 to 153 s, and 1,246 s in our last, which included discv5 | 29.5, 28.4, 29.0 | 38.0, 29.9, 20.6 | **1.03** |
| Under 0.3 s | 21.8, 20.5, 20.1 | 17.8, 17.4, 17.2 | 0.85 |

No sample was bad. On the busy host our first two runs waited two to three times as long as 1accaed's, and averaged 78.7 and 79.7 samples a second, for its 80.

discv5 ran once, on the busy host, just before our 20.6 µs. With cached pings it took 795 µs, 2.13 packets and 850 bytes, which is 39, 3.5 and 7.6 times ours. Without, it took 961 µs. The 574 µs that it took [on an earlier machine](#the-library) are 33 times our 17.4, so **the goal of 40 is still not met**.

### Paces

`steady -flood 0 -daemons 1 -duration 35s -rounds R`, built without cgo, with ad04364c's harness and client for both. The seeds are 15743, 5175 and 9345, and ours 20369, 21261 and 23402. Voters got at least 99.96% of their votes, and gave 99.99%.

| Rounds | Node | dc743fb, µs a sample | ad04364c | Share, of the medians |
|---|---|---|---|---|
| 4 | Sampler | 34.5, 35.8, 33.6 | 23.8, 26.9, 24.4 | 0.71 |
| | Mean voter | 180, 187, 191 | 119, 129, 118 | 0.63 |
| | Lone voter | 294, 313, 306 | 197, 207, 213 | 0.68 |
| 20 | Sampler | 9.1, 10.3, 9.6 | 8.4, 9.0, 8.5 | 0.89 |
| | Mean voter | 110, 118, 112 | 58.0, 63.9, 60.5 | 0.54 |
| | Lone voter | 224, 233, 231 | 124, 127, 123 | 0.54 |
| 50 | Sampler | 6.1, 6.2, 6.2 | 4.8, 5.1, 5.0 | 0.81 |
| | Mean voter | 103, 109, 106 | 46.8, 52.8, 51.2 | 0.48 |
| | Lone voter | 208, 216, 205 | 95.2, 104, 99.2 | 0.48 |

A fast sampler draws more than dc743fb's did, and so moves 13 KB a second each way, for 10. The median poll at four rounds took 333 to 335 ms in both.

### Ways in

These are of ad04364c alone, on the same three seeds, with `-daemons 3 -duration 35s`. Replies have 200 bytes. The whole third run was about a tenth faster.

| | µs a vote or sample |
|---|---|
| `SetReply` from the Go client | 110, 111, 99 |
| The library | 98, 109, 94 |
| JSON | 121, 124, 111 |
| gRPC | 120, 130, 110 |
| Python | 125, 136, 122 |
| Answering each query from Go | 175, 181, 151 |
| From Python | 331, 363, 298 |
| `floor` as a voter | 87, 86, 74 |
| A voter with a quarter lost (`--min-prefixes=12800`) | 213, 219, 201 |
| A flooded sampler; `floor` on the same core | 35, 38, 33; 23, 25, 22 |
| A flooded sampler; with a quarter lost, on the same core | 39, 36, 31; 97, 91, 75 |
| A call for each round, under the flood: the Go client | 46, 44, 37, and 0.3 to 0.4 ms a call |
| JSON | 54, 53, 46, and 0.8 to 1.0 ms |
| gRPC | 64, 63, 52, and 0.8 to 1.0 ms |

| `polling -compare=false -duration 45s` | Share of a core, % | GB a month | Votes within 500 ms, % |
|---|---|---|---|
| Polls, the mean node | 1.40, 1.34, 1.10 | 162, 159, 160 | 98.9, 98.8, 98.6 |
| The adapter | 37, 42, 34 | 1,808, 1,816, 1,798 | 98.7, 98.5, 98.9 |
| Polls, `-polled 333` | 2.01, 2.05, 1.76 | 373, 376, 368 | 98.5, 98.7, 99.0 |
| The adapter | 71, 75, 63 | 4,662, 4,687, 4,650 | 98.6, 99.2, 98.9 |

| `overload`: polls asked for, a second | With 15 votes | Failed, at most | Over 100 ms late, in 15 s |
|---|---|---|---|
| 540 | 540, 540, 540 | 0 | 0, 0, 0 |
| 1,080 | 1,071, 986, 1,080 | 0 | 60, 122, 0 |
| 1,620 | 1,167, 1,384, 1,359 | 0 | 724, 353, 340 |
| 2,160 | 1,108, 1,295, 1,538 | 0.1% | 772, 749, 690 |
| 3,240 | 1,123, 1,184, 1,441 | 0.2% | 1,095, 1,134, 1,182 |
| 4,320 | 912, 1,070, 1,317 | 0.5% | 1,194, 1,150, 1,313 |

## 285e035 beside b3da1c1 and the first working commit

The other timings of these changes come from a busy machine. These are of 285e035, on fresh 32-core AMD EPYC virtual machines whose hosts were shared, built without cgo. Cells list every run, in order.
The daemons, the voters and the starts ran at the same time, each on cores of its own. Later changes to how the API accepts connections were not timed against b3da1c1.

### The daemon

`steady -cores C old=B new=N floor=F,floor`, with the three builds on one core unless the row says otherwise. The floods had `-daemons 10`, and the voters `-use vote -flood 0` and `hold=31ms`.

| | b3da1c1, µs | Now, µs | Share | The floor's share | Must |
|---|---|---|---|---|---|
| The lab's flood | 40.8, 36.4, 37.1 | 34.9, 32.1, 32.0 | **0.854, 0.882, 0.862** | 0.65, 0.65, 0.66 | 0.85 |
| Pings | 56.4, 54.5, 54.3 | 49.4, 49.2, 48.0 | **0.877, 0.903, 0.884** | 0.74, 0.75, 0.76 | 0.85 |
| Challenges | 67.3, 67.9, 65.2 | 59.1, 61.7, 59.2 | **0.878, 0.909, 0.908** | 0.70, 0.73, 0.74 | 0.85 |
| A voter | 222, 218, 220 | 147, 149, 147 | **0.663, 0.681, 0.668** | 0.50, 0.51, 0.49 | 0.65 |
| The same on three cores | 227, 224, 240 | 149, 147, 153 | **0.656, 0.656**, 0.637 | 0.49, 0.50, 0.49 | 0.65 |
| Answering from Go, three cores | 666, 620, 647 | 223, 212, 220 | 0.334, 0.342, 0.339 | | 0.5 |
| Answering from Python, three cores | 843, 805, 814 | 289, 277, 286 | 0.344, 0.344, 0.351 | | 0.5 |

**The sampler and the plain voter miss their musts.** A busy machine had given the voter 0.59: it makes wake-ups dearer, and those are what [gathering](gathering.md) saves. The sampler is 1.2 to 1.35 times its floor, and the voter 1.3 to 1.4.

The voter's median poll came 32 to 35 ms later, where 40 are allowed. It got 99.98 to 100% of its votes, against 99.96 to 99.99%. Answering voters got 99.94 to 100%, against 99.95 to 99.98%.
Each answering application used its own release's client. The new Python one was `answer_queries` of `examples/python/answer.py`, and the old one `bench/cmd/answer/answer.py`.

### The library

`versus -seed S`, with seeds 731 to 733. The three commits took turns on a machine that ran nothing else. No sample was bad, and each averaged 80 samples a second.

| | µs a sample | Now, as a share of it | Packets; bytes |
|---|---|---|---|
| Now (e5158c6) | 19.5, 18.2, 19.5 | | 0.57; 133 |
| b3da1c1 | 19.7, 19.3, 20.2 | 0.99, 0.94, 0.97 | 0.57; 133 |
| 1accaed | 20.5, 20.7, 20.3 | 0.95, 0.88, 0.96 | 0.53; 121 |
| discv5, pings cached | 1,442, 1,420, 1,501 | 1/74, 1/78, 1/77 | 2.0; 820 |

On four cores of the first machine, with seed 1, it took 19.1, 19.2 and 19.5 µs, in turn with 19.3, 18.9 and 17.9 at b3da1c1: 0.99, 1.01 and 1.08. So the library is no cheaper than it was.

**We do not count the goal of 40 times as met.** The same discv5 took 574 to 612 µs when b3da1c1 was timed, and here it filled 23 cores. The ratio doubled because discv5 became dearer, and we did not trace why.
We guessed at contention among 32 threads, and kept it to 12 cores of a third machine. It then served only 36 to 47 samples a second, at 1,654, 1,264 and 1,317 µs, so those runs are void. Ours took 20.8, 17.0 and 18.7 there.

### Starts

`starts -daemons 9`: CPU over 20 s, as a multiple of a steady 20 s, which took 64 ms. The must for the first three is 1.5, and the goal 1.

| Cut | Cut off | Heal | A heal until it serves | Restart | Join |
|---|---|---|---|---|---|
| 1.26, 1.21, 1.22 | 1.09, 1.14, 1.13 | 1.30, 1.30, 1.30 | 1.94, 1.97, 1.88 | 1.86, 1.97, 1.96 | 3.02, 2.04, 2.17 |

A heal meets the must over 20 s, but not over the 4.5 to 5 s before it serves, which hold [its 400 handshakes](one-proof.md#the-limit).

### Voters on a core

`taskset -c C peersample-lab run voting --nodes N --seed S`.

| Voters | Seed | Busy: run; worst 10 s | Votes in time | Slowest start | Promises |
|---|---|---|---|---|---|
| 50 | 9312 | 61%; 76% | 98.7% | 38.1 s | All held |
| 50 | 48117 | 60%; 74% | 99.1% | 38.1 s | All held |
| 50 | 48118 | 56%; 73% | 99.6% | 29.5 s | All held |
| 50 | 48119 | 67%; 87% | 97.9% | 36.1 s | All held |
| 60 | 48120 | 66%; 86% | 99.5% | 37.9 s | All held |
| 75 | 48121 | 80%; 100% | 99.2% | 28.5 s | **Steady broke:** two nodes served 74 and 76 samples a second between 27 and 39 s |

Seed 9312, which had broken on cores that other work shared, holds on a core of its own. The largest node took 29.2 to 30.4 MiB.
