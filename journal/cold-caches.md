# The daemon's CPU, against a150881 again

[host-cpu.md](host-cpu.md) left the daemon at 55 µs a sample against 39, a call for each round at 94 against 35, and the library at 28.4 against 23.4.

## Is the flood the same?

`fullsize` scales its flood by the honest gossip, which includes the replies to the daemon's own pulls. A daemon that pulls more thus buys more flood, and a first pair of runs showed 409 packets a second against 362.
That was chance: six daemons for 30 s vary by 7%. With 50, both commits receive 430 to 465 packets a second. It now prints the flood's rate.

The mix differs in one packet of 32. Each commit is asked for its dearest list, which is now a slice, and about 3% of the daemon's CPU. That was left in.

## Profile

`perf record -g` on six daemons of each commit, two minutes after they began to serve, on a busy machine. In µs a sample:

| | a150881 | 62374fa |
|---|---|---|
| `sendmmsg`, which on loopback delivers too | 10.3 | 12.4 |
| `recvmmsg` | 8.3 | 8.7 |
| Verifying; signing | 9.4; 2.5 | 9.3; 2.8 |
| The core's handling of packets | 8.0 | 11.3 |
| The stream | 8.8 | 15.8 |
| The scheduler | 4.2 | 4.2 |
| All | 57.7 | 72.7 |

In the first minute, which is what the benchmark measures, handling packets was 24 against 13. Nearly every line is cache misses: a signature takes 14 µs in a loop and 55 in the daemon.

Daemons that share a core charge each other. The first to send frees the kernel buffers that the others have left, which is most of the first row's difference.

## Kept

| Change | Gain |
|---|---|
| Dealing keeps the first of each row of 16 slots, for a heap, and finds repeats by hashing (62374fa) | `BenchmarkDeal` from 8.1 to 4.1 µs on a busy machine. The order is the same, in 32 fewer lines, with no scratch space in the node |
| Raw reads of API sockets (8cfb0be) | With the next two, a call for each round: 108, 96, 112 to 68, 60, 70 µs a sample, and 140 thread switches a second to 9. a150881 had 48, 43, 56 in those runs |
| The stream deals into one buffer (3624544) | About 1 µs a sample, by the profile |
| Generated marshalling, by vtprotobuf (fc4e04c) | About 2 µs a sample, by the profile, for a dependency and a generated file |
| A large round's repeats are copied | `SampleInto` of 1,000 from 101 to 60 µs, among 250 prefixes |
| A batch's weights come from ChaCha8 (0231a7e) | None here. With a forced system call, as before Linux 6.11, 2.6 more thread switches a second and about 2% |

Dealing, raw reads, the one buffer and the marshalling together took the stream from 56.3, 54.2, 52.6 to 53.6, 52.9, 50.5, where a150881 had 41.7, 39.6, 40.9. Each had 50 daemons on a core of its own, side by side on a quiet machine.

Raw reads first seemed to gain only 3%, with 18 daemons of three builds on one busy core. [plain-api.md](plain-api.md) has the same lesson for writes: one ordinary system call wakes the monitor thread for the round and the step behind it.

## Where it ended (missed)

a150881 and 580234c, which also has the new joining, alternately on a quiet machine. The repeats were not yet copied. In µs:

| | a150881 | 580234c |
|---|---|---|
| `versus`, a sample | 21.1, 21.2, 22.8 | 25.9, 28.2, 28.3 |
| … its packets a sample | 0.57 | 0.75 |
| One daemon with the stream | 43.8, 39.0, 38.1 | 45.2, 50.4, 52.8 |
| 50 on a core, with the stream | 37.6, 34.4, 36.1 | 43.0, 44.3, 44.1 |
| 50 on a core, with a call for each round | 36.5, 34.8, 34.8 | 47.3, 50.9, 51.0 |
| … ms to start and warm up, with the stream | 276, 272, 269 | 164, 158, 159 |
| `Sample(20)` | 3.2, 3.3, 2.8 | 6.9, 8.1, 5.9 |

The library's CPU has risen by as much as its packets. One daemon's flood varied from 406 to 520 packets a second, so the rows with 50 say more.

## Tried and dropped

The stream, 50 daemons on a core for each build, all side by side, three times. The machine's host was busy in the last two.

| | µs a sample | Peak MiB |
|---|---|---|
| As it was (c6be8e3) | 57.7, 55.1, 65.4 | 23.5 |
| The heap in huge pages | 56.4, 54.7, 65.7 | 25.1 |
| `GOGC=200` | 58.8, 54.7, 65.3 | 25.7 |
| A profile-guided build | 55.5, 54.4, 65.4 | |
| Never fragment, so that the kernel picks no IP ID. It would also lose lists on narrow paths | 56.0, 54.6, 65.3 | |
| Batches of 8 packets, to reuse warm buffers | 56.4, 56.8, 67.0 | |

None is beyond the noise. Others, one run each:

- **Keeping 512 expanded keys**, with voi's own cache. In `versus`, where most keys recur, verifying fell from 35 to 31% of the profile and the total did not: 26.8 µs against 26.3. It would take 0.7 MB, and seldom hit at 12,000 prefixes.
- **Fetching a step's announcers together**, as a list's tips are: 67.4 µs against 64.5, within that run's noise. The profile allows it 2 µs at most.
- **A millisecond of timer slack**, which slows the monitor thread: 61.0 µs against 61.6, and 186 ms to start and warm up against 197. A process can't set it for that thread in a build with cgo, so it belongs in the service's unit.
- **No audit of a list's new hosts while serving**: 53.6, 52.9, 50.5 became 47.7, 47.7, 46.1, of which 0.5 came from other changes to the memory. That is a matter of the protocol, which now reads a list once and pings one host.

## Not built

- **Larger batches of signatures.** From 16 to 32 saves a twentieth of verifying, and the wait would outlast the 1.5 s after which a prefix's next host is asked.
- **Sharing a handshake** between draws of one host within 3 s, which the age limit allows. By arithmetic that is a quarter fewer in `versus`, and 0.5% at 12,000 prefixes.
- **Letting the kernel drop pushes** from a short queue of their own. They are 70% of the flood, but honest announcements would be dropped alike.
- **Sending a stream's rounds in bunches**, to run its code warm. Rounds would no longer come when the API says.
- **A quicker start.** Packages' initialisation is 4 of its 10 ms, mostly gRPC reflection and Prometheus, and neither can be put off. Joining takes 170 ms.

Forty times under discv5 is about 16 µs. In `versus`, verifying, signing and the two socket calls alone take 17, so only fewer handshakes a sample can reach it.

## Wrong guess

That the daemon saved its memory twice as often as a150881 in its first minute. `strace` showed the same three saves, and the same system calls in each step.
