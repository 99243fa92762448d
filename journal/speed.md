# Speed on a quiet machine

Most other timings in this journal come from a busy machine. These come from 32-core AMD EPYC virtual machines that ran nothing else (a fresh one for each
comparison; their hosts were shared). Two commits ran alternately, three times each, with no warm-up run. Cells list every run, in order.

## One daemon in a full-size network

Memory at 12,000 prefixes and the busiest node's CPU needed a real process among 50,000 others. `bench/cmd/fullsize` gives the shipped `peersample run`
22-bit prefixes, of which loopback has 16,384, and plays all the others from one socket. So no address is emulated, and both commits meet the same network and
the same client. The flood has the lab's mix, at 100 times the honest gossip, joining included. There is no delay, loss, churn, IPv6 or lying list.

| | `first-working` | 3309d20 |
|---|---|---|
| **50 daemons on one core** (`-daemons 50 -cores 16 -warmup 16s -duration 20s`) | | |
| CPU a sample, API included, µs | 69.4, 86.0, 83.0 | 35.2, 35.1, 31.3 |
| CPU to start and for the next 16 s or more, ms | 509, 472, 478 | 285, 225, 201 |
| Thread switches a second | 116, 120, 120 | 6.1, 6.0, 6.0 |
| Round, p99, µs | 2281, 2776, 2467 | 796, 673, 711 |
| Peak resident, MiB | 19.5, 19.2, 19.3 | 18.9, 18.9, 18.9 |
| Slowest start, s | 17.0, 14.0, 14.1 | 16.3, 16.4, 16.4 |
| **8 daemons on four or five cores** | | |
| Go client's round, p50, µs | 360, 441, 448 | 194, 236, 161 |
| The same, p99 | 679, 805, 864 | 353, 382, 323 |
| Stream, from when the round is due, p50 | 784, 834, 843 | 235, 199, 189 |
| The same, p99 | 1326, 1394, 1458 | 490, 366, 422 |
| Slowest start, s | 8.6, 8.6, 8.6 | 15.8, 16.1, 15.8 |
| **The busiest node** (`-prefixes 2000 -challenges 500 -pulls 25`), on its own core | | |
| CPU, % of the core | 7.6, 8.5, 8.1 | 2.9, 2.8, 2.4 |
| Honest requests unanswered, of about 15,750 | 0, 0, 0 | 0, 0, 0 |
| Round, p99, µs (120 rounds) | 1012, 1053, 639 | 432, 399, 385 |

At 3309d20 the busiest node received 7,600 packets (2.1 MB) a second and sent 1,200 (0.67 MB). Its CPU includes a second client that asked 33 times a second; without
one, and six to a benchmark, it took 2.3 to 2.4% shortly before 54489aa. An ordinary node received 370 packets (100 KB) and sent 86 (42 KB).

The changes in [wakeups.md](wakeups.md) and [api-cost.md](superseded/api-cost.md) were also timed alone, against 964f42e, each commit with its own client:

| | 964f42e | With them |
|---|---|---|
| 50 daemons on one core, µs a sample | 40.1, 36.6, 35.9 | 35.2, 33.0, 37.5 |
| 10 daemons on six cores, µs a sample | 40.7, 41.2, 38.6 | 35.4, 31.8, 37.5 |
| Their rounds, p50, µs | 253, 264, 233 | 177, 151, 175 |
| The same, p99 | 778, 788, 844 | 401, 288, 336 |
| The busiest node, % of a core | 2.3, 2.2, 2.1 | 2.5, 2.2, 2.6 |

Latency halved at p99, and CPU fell by about a tenth; on one core the ranges overlap. **What is left is mostly cache misses.** At 964f42e, with 20 daemons on a core of a Xeon,
receiving took 18% (the kernel's cold packet buffers), verifying 15%, the API 13%, the core's handling of packets 12%, sending 11%, the scheduler 7% and signing 4%. One save
fell in those 12 s and took 8%, half of it in a snapshot that outgrew its slice. Starting the program takes 12 ms, and a collection about 1 ms every 15 s.
Huge pages for the heap saved 6% for 3.3 MiB (one run) and were not kept.

Beside those runs, on 16 other cores, `peersample-lab run flood --nodes 200 --duration 120s` (with `--plain-flood` at 3309d20) gave 205, 216 and 216 µs a sample at
`first-working` and 55, 54 and 49 at 3309d20, cold start included. **Its p99 for a round is still 1.5, 1.5 and 1.4 ms.** There 20 clients ask at once from one process, and
the cold start counts; it is the first ([api-cost.md](superseded/api-cost.md#second-pass)).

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

`go test -run '^$' -bench '^BenchmarkSample$' -benchtime 500ms ./test/node` is a tight loop with warm caches. Times are in µs.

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

A `Peer` is 208 bytes with 203 of them needed, and the next size class down needs 200. It holds pointers (`netip`, `time.Time`), so Go must zero it. Tried since:

| `Sample(20)`, µs | | `SampleInto` |
|---|---|---|
| 964f42e | 2.84, 2.62, 2.71 | 1.32, 1.38, 1.57 |
| **Less work to fill in a peer** | 2.46, 2.58, 2.44 | 1.42, 1.33, 1.33 |
| That, and small rounds carved from one 32 KiB allocation (51dcfa7) | 2.32, 2.27, 2.57 | 1.24, 1.22, 1.18 |
| 3309d20, on 8 cores of another machine | 2.73, 2.51, 2.22 | 1.60, 1.22, 1.15 |

Carving gained no more than `SampleInto`, which it does not touch, and lets one kept round pin 32 KiB, so it was removed. Two more ideas would together just reach
2 µs, and were not built. Interning service keys makes a `Peer` 152 bytes, but costs a look-up for each peer in any network that has such keys. Deriving the boot
clock from Go's own clocks saves a system call of 0.4 µs, but puts a guess under the promise of freshness.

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

### After joining and crowds were rewritten

`go -C bench run ./cmd/versus -systems discv5-cached,peersample`, with the default seed, warm-up and duration. Uncached discv5, the dearer one, was left out to save time.
No sample was bad, and each system averaged 80 samples a second; the slowest node had 79.3 in the first run of 0b78dbd, and 80.0 in the rest.

| System | Commit | CPU a sample, µs | Packets | Bytes | Hostile share, % | Worst node, % |
|---|---|---|---|---|---|---|
| discv5, cached pings | 964f42e | 635, 573, 625 | 2.02, 2.03, 2.03 | 824, 832, 825 | 80.2, 80.0, 80.2 | 84.2, 84.7, 84.0 |
| discv5, cached pings | 0b78dbd | 631, 666, 680 | 2.04, 2.01, 2.02 | 840, 821, 829 | 80.2, 80.1, 79.8 | 84.9, 85.8, 83.8 |
| peersample | 964f42e | 23.2, 21.5, 21.7 | 0.74 each | 146 each | 10.1, 10.0, 9.9 | 12.9, 13.2, 12.9 |
| peersample | 0b78dbd | 19.8, 24.0, 24.0 | 0.57 each | 167, 166, 166 | 10.0, 10.1, 10.0 | 13.4, 13.0, 13.0 |

**Packets fell by 23%, bytes rose by 14%, and CPU shows no gain.** Its median rose by 11%, but the ranges overlap, and that of the unchanged discv5 rose by 7% in the same runs.
discv5 now takes 32, 28 and 28 times the CPU (27, 27 and 29 before), 3.5 times the packets (2.7) and 5.0 times the bytes (5.7). The extra bytes were not traced.

## After the faster join

`versus -systems peersample -warmup 30s -duration 15s` on a quiet 32-core EPYC machine, alternately: 20.6, 22.3 and 24.1 µs a sample at 148457f, and 22.8, 23.7 and 24.0 at 5fcda73. Bytes rose from 165 to 168.
The median is 6% higher, inside the old range. The window lies in the first 90 s of serving, when a node reads one packed list a second, which may be why. In the last run the slowest node was one round short.

## After the queues and the jury

`versus -systems peersample -duration 20s` on a quiet 32-core EPYC machine, alternately. Seed 71, four runs each: medians of 20.3 µs a sample at 753f3ec and 21.8 at 0f2b315, with ranges of 19.2 to 21.1 and 19.5 to 22.6.
That looked like a loss, so it ran seven times more, on seed 72: 22.9 (22.2 to 23.4) and 22.7 (22.0 to 24.2). The difference is within the noise. Packets and bytes did not change.
