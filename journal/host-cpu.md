# A one-core host's CPU, after the new core

The aim is 50 daemons on each of 1,000 one-core hosts, under 85% busy in the busiest 10 s of `tessellate`. With 20 hosts, that was 42 to 94%, always at the end of the cold start.
The hosts are virtual machines joined by tunnels, MTU 1,500. They differ up to twofold, and one host differs by up to 20 points between runs. [real-hosts.md](real-hosts.md) has the earlier work.

## Profile

`perf record -a -g` on one of 20 hosts, `--gather 250ms`, in percent of the core:

| | Cold start (18 to 36 s) | Steady |
|---|---|---|
| Nodes | 31.6 | 21.6 |
| … verifying signatures | 7.6 | 5.8 |
| … page faults | 7.2 | 0.3 |
| … the core's handling of packets | 4.6 | 2.3 |
| … `recvmmsg` and `sendmmsg` | 3.1 | 3.2 |
| … serving the stream | 2.7 | 3.7 |
| … the collector's workers | 2.2 | 0.7 |
| … packages' initialisation | 1.4 | |
| Attackers, over half of it in `sendmsg` | 5.6 | 4.5 |
| Host process | 5.3 | 4.9 |
| Tunnel | 4.1 | 3.3 |
| The machine's own memory monitor | 3.2 | 5.5 |

No line is both large and ours to cut. But the tunnel's is small only because 20 hosts are few: among 1,000, nearly every packet is its own datagram, and a datagram was measured at about 160 µs.

## Relaying (kept, bb7ed0c)

With `--relay` the hosts form a square. A packet goes along its sender's row and then its receiver's column, so a host writes to 62 others. The 250 ms of gathering are split, 150 and 100.
By calculation a host then sends about 500 datagrams a second at any load, for 1,500 in steady running and 2,500 in a cold start. They are larger, and IP cuts them to the MTU. The longest wait is the same, and the mean is shorter.

To stand in for 1,000 hosts, a patched build kept as many datagrams open as the large run would: 52 for each of 19 hosts, or 9 for each of 7 neighbours. The tunnel merges what goes to one peer, so this flatters both, and the direct one more.
Runs of 60 s, 20 hosts of 50, in the order that they ran:

| | Busiest 10 s, mean | Worst host | Last 10 s, mean |
|---|---|---|---|
| Direct | 67% | 96% | 43% |
| Relayed | 50% | 69% | 35% |
| Relayed, a later core | 46% | 63% | 33% |
| Direct, that core | 58% | 84% | 40% |
| Relayed, that core | 47% | 59% | 34% |

The first pair could have been an effect of order, which is why the others ran. Unpatched and relayed, 0.1% of packets were lost and the tunnel took 2.4% in the cold start and 1.1% later.

The price: a host that fails also cuts about 3% of the paths of the hosts in its row and column. So relaying is refused with outside faults, and is not the default.
Three dimensions would need 27 neighbours but carry each byte three times, and a fixed timetable for the second hop would need the hosts' clocks to agree well within a tick. Neither was built.

With 100 nodes on each of 20 hosts, relayed, for 80 s (4cf3b5c): the median host peaked at 91% and three at 100%, and ran at about 50% later. "Steady" broke at one node, by one round, at 35 to 45 s.

## Page faults (nothing kept)

A node touches about 9.5 MB. In the first profile that cost 7.2% of the core, mostly in clearing new pages, as if the hypervisor had to supply each. In a later one it cost 1.2%, and we could not bring the larger figure back.

| Each on ten hosts | Anonymous memory of a host | Busiest 10 s, mean |
|---|---|---|
| As it is | 491 MB | 46% |
| The emulator's held packets mapped outside the heap | 474 MB | 43% |
| That, and `GOGC=50` | 419 MB | 50% |
| That, and `GOGC=200` | 569 MB | 45% |

The second and fourth rows ran on other hosts than the first and third, so only those pairs compare. Less memory cost more CPU than it saved.
Touching 900 MB just before the start, on every other host after 150 s of rest, changed nothing: their peak was 43% against 44% in a later run, and the others' 48% against 50%.

## One daemon, against a150881 (missed)

`fullsize -stream -daemons 6 -warmup 15s -duration 25s`, side by side under `perf` on a busy 32-core machine, µs a sample:

| a150881 | The new core | With faster look-ups | And a reused message |
|---|---|---|---|
| 58.5 | 79.5 | | |
| 64.0 | 83.8 | 78.5 (first version) | |
| 66.6 | 85.6 | 82.7 | |
| 61.5 | | 79.9 | 80.2 |

In the first row the profile grew from 2,788 samples to 3,910. Handling packets gave 505 of that, the stream 260, and saves, status, sending and the collector about 50 each.
The two floods differ: today's also asks for slices, which a150881 lacks, and they are about 240 of the 505.

- **Faster look-ups.** `Pool.Warm` did not fetch entries that are kept whole, as the benchmark's are (`Classify` 230 to 118 samples). A slice scanned every cell (221 to 101, with `bytes.IndexByte`).
  The first version fetched a slice's entries ahead but kept the scan, and was slower (198 to 255). Counting 420 holders filled the sieves of a round (63 to 18).
- **Reusing all of a stream's message** (c15f999) took the encoder from 96 samples to 69, which the total cannot show. The stream's remaining cost is spread over dozens of functions that each run once with cold caches.

## The library, against a150881 (missed)

`versus -systems peersample`, side by side on the same machine:

| | µs a sample | Packets a sample |
|---|---|---|
| a150881 | 20.3 | 0.57 |
| The new core, three runs | 26.8, 26.9, 26.6 | 0.69 |
| With one contest a tenure, for three | 25.2 | 0.63 |
| With none | 23.2 | 0.58 |
| After 60 s of warm-up, for 20: a150881 | 22.6 | 0.56 |
| After 60 s: the new core | 25.5 | 0.63 |

Half of the gap is the handshakes of contests, which make a crowded prefix fair to its hosts; they were cut only to measure that. Dealing from 420 slots (54 to 264 samples of 10,000) and counting them for the status (170 more) are the next largest parts.
