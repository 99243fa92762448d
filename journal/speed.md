# Speed on a quiet machine

Most other timings in this journal come from a busy machine. These come from 32-core AMD EPYC virtual machines that ran nothing else (a fresh one for each
comparison; their hosts were shared). Two commits ran alternately, three times each, with no warm-up run. Cells list every run, in order.

## The daemon under the flood

`peersample-lab run flood --nodes 200 --duration 120s`, with `--plain-flood` at b861d51; `first-working` always sends a datagram a packet.
After each run, `go -C bench test -run '^$' -bench '^Benchmark(Sign|Verify)$/standard' ./tradeoffs`.

| | `first-working` | b861d51 |
|---|---|---|
| CPU a sample, API and cold start included, µs | 209.9, 213.1, 205.7 | 69.6, 69.4, 64.2 |
| The same from 70 to 115 s, µs | 153.6, 161.0, 153.7 | 37.6, 37.3, 34.6 |
| Standard Ed25519 sign + verify, µs | 29.3 + 65.5, 27.8 + 62.5, 28.5 + 63.3 | 28.0 + 66.7, 26.9 + 63.3, 32.6 + 69.5 |
| First row over that sum (limit 1.4, goal 0.7) | 2.21, 2.36, 2.24 | 0.73, 0.77, 0.63 |
| Second row over that sum | 1.62, 1.78, 1.67 | 0.40, 0.41, 0.34 |
| Largest node, MiB | 25.7, 25.6, 25.7 | 26.0, 25.4, 25.6 |
| Round latency, p50, ms | 0.77, 0.77, 0.70 | 0.48, 0.48, 0.42 |
| Round latency, p99, ms | 6.1, 6.1, 5.6 | 1.5, 1.5, 1.5 |
| Mean hostile share, % | 8.9, 8.9, 8.8 | 10.2, 10.1, 10.3 |
| Worst node's share, % | 12.0, 12.0, 11.6 | 11.8, 12.2, 12.2 |
| Slowest start, s | 33.6, 34.6, 33.7 | 32.8, 31.8, 32.9 |
| Flood delivered | 67x, 67x, 68x | 108x, 108x, 108x |
| Packets received a sample | 28.2, 28.2, 28.8 | 12.5, 12.6, 12.7 |
| Packets sent a sample | 10.5, 10.6, 10.5 | 2.3, 2.3, 2.3 |

The second row sums `/proc/PID/task/*/schedstat` over the 196 nodes that ran throughout, and divides by 80 samples a second.
Every run served 80 samples a second at each node, with none stale or unverified.

- **The threefold gain is not all the daemon's.** Each commit ran its own testbed. At `first-working` the flood fed itself ([testbed.md](testbed.md)), so nodes
  received over twice the packets; the later testbed also limits the flood on a joining node. The two causes were not separated.
- The hostile share rose to the attackers' 10% of prefixes. Why it was lower at `first-working` was not traced; the attackers changed too.
- Two minutes are too short for the lab to judge fairness or recovery. The shares and starts only indicate that neither paid.
- 200 nodes hold far fewer than 12,000 prefixes, so this does not test the 30 MiB limit at that size.

## A round in the library

`go test -run '^$' -bench '^BenchmarkSample$' -benchtime 500ms .` is a tight loop with warm caches. Times are in µs.

| Peers | `first-working` | 32aaefc |
|---|---|---|
| 1 | 1.03, 0.95, 0.67 | 0.89, 0.71, 0.67 |
| 8 | 1.53, 1.53, 1.30 | 1.67, 1.21, 1.21 |
| 20 | 2.72, 2.69, 2.82 | 2.84, 2.58, 2.41 |
| 100 | 18.4, 15.8, 19.5 | 16.2, 17.1, 14.4 |
| 1,000 | 112, 96, 102 | 97, 86, 80 |
| 20, `SampleInto` | no benchmark | 1.25, 1.60, 1.41 |

**`Sample(20)` misses 2 µs; `SampleInto` meets it.** The ranges for 20 overlap, so no gain is claimed. The difference, 1.2 µs, is one allocation of 4,864 bytes.
A profile of `Sample(20)` gives 31% to filling in the peers, 18% to zeroing the allocation, 17% to dealing and 17% to the two clocks.

No fix was built. A `Peer` is 208 bytes with 203 of them needed, and the next size class down needs 200. It holds pointers (`netip`, `time.Time`), so Go must zero it.
The result belongs to the caller, so it can't be reused. By the profile, filling in the peers twice as fast would still leave about 2.2 µs.

## A round over the socket

`go test -run '^$' -bench '^BenchmarkDaemon$/^WAY$/^(1|20|1000)$' -benchtime 400x ./cmd/peersample`: 25 daemons, and a round every 25 ms. The four ways ran side by side,
each with its own daemons. `first-working` lacks this benchmark, and 7bd0e51 is the first to have it. Times are in µs.

| Way, peers | 7bd0e51 p50 | 7bd0e51 p99 | 32aaefc p50 | 32aaefc p99 |
|---|---|---|---|---|
| Go client, 1 | 721, 698, 674 | 2775, 2242, 2696 | 324, 328, 282 | 797, 919, 961 |
| Go client, 20 | 776, 737, 749 | 1551, 1919, 1440 | 399, 384, 326 | 1307, 1215, 2155 |
| Go client, 1,000 | 4651, 4427, 4523 | 8737, 7859, 7979 | 2493, 2504, 2318 | 5302, 5527, 4155 |
| JSON, 1 | 683, 631, 640 | 2613, 1736, 1984 | 484, 450, 344 | 1243, 1169, 686 |
| JSON, 20 | 804, 747, 756 | 1594, 1336, 1675 | 460, 471, 388 | 889, 1148, 1055 |
| JSON, 1,000 | 7810, 7445, 6906 | 12091, 10364, 10191 | 1102, 1194, 1177 | 2016, 3986, 3160 |
| Stream, 1 | 772, 744, 792 | 1710, 2776, 1323 | 964, 861, 888 | 1789, 1704, 1191 |
| Stream, 20 | 443, 376, 399 | 1163, 799, 843 | 432, 375, 340 | 862, 1939, 1072 |
| Stream, 1,000 | 3965, 4014, 3845 | 9001, 7432, 7040 | 3607, 3796, 3534 | 7318, 6473, 6297 |
| CLI, 1 | 10115, 9348, 9210 | 20060, 11404, 11324 | 8950, 8812, 8027 | 11786, 10752, 10775 |
| CLI, 20 | 9551, 9295, 9193 | 15668, 12876, 11526 | 9155, 9022, 8426 | 12151, 11276, 10385 |
| CLI, 1,000 | 17988, 16957, 16115 | 26385, 21037, 19493 | 16287, 15600, 14272 | 21308, 21096, 17394 |

The stream's wait is overstated by up to 1 ms, and the CLI's includes starting a process. For the Go client's round of 20, the daemon's CPU fell from 494, 475, 488 to 190, 181, 167 µs.

The Go client's round of 20 was then timed **alone** (21dd81c, 800 rounds a run, another machine of the same kind): p50 351, 389, 343, and **p99 755, 721, 659 µs**.
So 1 ms at p99 is met alone, and missed beside the other three benchmarks (1.3 ms) and in the 200-node flood (1.5 ms). The other ways were not timed alone.

## Against discv5

`go -C bench run ./cmd/versus -seed S -warmup 30s -duration 10s`, with seeds 201, 202 and 203; [discv5.md](discv5.md) has the method. The first three rows ran together
at 21dd81c, uncached discv5 with seed 201 only. No sample was bad, and every system averaged 80 samples a second.

| System | CPU a sample, µs | Packets | Bytes | Hostile share, % |
|---|---|---|---|---|
| discv5 | 768 | 3.43 | 977 | 80.0 |
| discv5, cached pings | 594, 620, 539 | 2.12, 2.13, 2.12 | 833, 837, 832 | 80.0, 80.1, 79.8 |
| peersample | 19.6, 19.6, 20.2 | 0.74 each | 146 each | 10.1, 10.0, 9.9 |
| peersample at `first-working` | 19.9, 21.3, 19.3 | 0.53 each | 121 each | 10.1, 10.0, 10.2 |

Against the cheaper discv5 that is 30, 32 and 27 times less CPU, and 5.7 times fewer bytes. **Against `first-working` there is no gain in CPU here, and bytes rose by a fifth.**

The extra packets are announcements by crowded nodes. We counted packets by kind at 32aaefc (seed 104, 15 s, one run each, with a throwaway counter on the busy machine):

| | As built | `drownedOut` always false |
|---|---|---|
| Announcing pushes a second, at each of the 800 crowded nodes | 20.2 | 1.2 |
| The same at each of the other 200 | 0.8 | 0.8 |
| Packets a sample | 0.743 | 0.543 |
| Bytes a sample | 146 | 137 |

Those pushes are 0.19 of the 0.20 extra packets: a crowded node announces itself to nearly every peer that it draws. They explain 9 of the 25 extra bytes; the rest was not traced.
