# The testbed: delivering a 100-fold flood on a one-core host

A host must carry 50 daemons, their clients and their attackers on one core, cold start included, without the harness changing the result.
All figures are from one 32-core Xeon virtual machine that other work was using (load average 25 to 145), over loopback, one run each. The core and the
daemon changed between runs, so only rows marked "side by side" compare the harness alone. CPU is read from `/proc/PID/schedstat` every 10 s.

## Chosen without building the alternative

| Choice | Why |
|---|---|
| The sender decides a packet's fate, and the receiver holds it until due | The node polls anyway, so delay costs no timer and no wake-up. |
| Handshakes go to the host through a ring in shared memory, before the node sees the answer | No system call, it survives SIGKILL, and no round can be judged before its handshake. If the ring is full, the answer is dropped. |
| Nodes map a table of honest addresses only; all else goes to the host's attackers | With the fakes the table is 16 MiB at 50,000 nodes, and would be in every node's resident size. Without them it is 4 MiB. |
| One port for each lineage | Replacements reuse it, so a long run needs no more ports. |
| Size from `VmHWM` | The figure in `rusage` starts from the parent's size. |
| A clock step is an offset in shared memory, read through `Config.WallClock` | Time namespaces do not cover the wall clock, and Go reads it without libc, so `libfaketime` has no effect. The offset needs no message, and is there when a restarted node first reads its memory. |
| The node's client adds the same offset | It shares the node's machine. By the real clock it would discard every round of a node that is an hour behind. Staleness is judged from the handshakes, by the boot clock, so no step can hide it. |
| A stall excuses nothing unless the scenario declares a pause | An overloaded host stalls too. |

## What the cold start costs

The flood is 100 times the honest gossip, and a joining node gets hundreds of times its usual gossip. 50 nodes on one core, scenario `flood`:

| Flood carried as | Commit | Busiest 10 s | Attackers then | Flood delivered |
|---|---|---|---|---|
| A datagram a packet, `sendmmsg` | before 153070e | 95% | 31.5% | 104x |
| A datagram a packet, `UDP_SEGMENT` | 153070e | 97% | 22% | 99x |
| The same, with packets past 512 a second at a node sharing datagrams | edbe828 | 66% | 11% | 107x |
| Side by side: a datagram a packet (`--plain-flood`) | 4a3765b | 63% | 18% | 108x |
| Side by side: shared datagrams (the default) | 4a3765b | 50% | 10% | 108x |

Segmenting was expected to be enough, and was not: the core stayed saturated, because the receiving side is the larger half. In a profile of that cold start, sending
the flood took 17%, receiving and holding it 35%, and the core's own `Receive` 7%. Sharing datagrams removes that for joining nodes only; the steady flood, under 300
packets a second, still travels singly. It flatters the nodes' CPU figure (57 against 61 µs a sample over 160 s), so the output says when it is on.

After the start, 50 nodes keep the core 22 to 30% busy: nodes 14 to 20%, attackers 3 to 5%, clients and judge 4 to 6%. 100 nodes (6989865, 160 s) keep it about 55% busy, and 90% in the
cold start. "Verified", "steady" and "recovery" held; the run was too short to judge fairness. A tunnel between hosts comes on top of all these figures.

## What went wrong

- **The flood fed itself.** A reply to a pull with a forged source counted as honest gossip, and earned its receiver 100 more flood packets. 100 nodes then took
  3,000 packets a second each. Only a reply to a node's own pull counts now.
- **Starved attackers flattered the nodes.** With one attacker process for 125 nodes, on a saturated machine, their sockets dropped 2 to 4 million datagrams each, and
  the hostile share read 7.5% after a minute. They then got a process for 20 nodes (now one for 128, which outranks the nodes: see [real-hosts.md](real-hosts.md)), and answer before they flood, and match at most 160 honest packets a second at one node.
  What they still lose is reported.
- **The network checked every hostile signature,** which was 12% of a host's load under `tessellate`, charged to the nodes. The attackers' process knows what it has just signed, so only other answers are checked now.
- **Sharing a stepped clock with the clients showed three faults in them,** each reproduced against a mock daemon. The Go stream aged a round from when it was read, so one that had lain in the socket passed
  if the clock had been set back. It now ages a round from when its number was due. Watching the wall clock for steps was rejected: a paused process sees neither of two that cancel.
  The Go client also passed on an `ExpiresAt` that was an hour late, and the Python example went by the wall clock alone.
- **An outside pause that ran 5 s past its declared end broke fairness** (400 nodes on 8 loopback hosts, e4c28ed). A newcomer with seven hostile seeds, whose honest one was on the paused host,
  began to serve after 18 s and drew 92% hostile for 2 s. The judge excuses such a node only for the declared time. The other three promises held through that pause, a killed and restarted host, and a destroyed one.

## 1,000 processes for 7 minutes

`peersample-lab run flood --nodes 1000 --duration 7m`: 4,000 identities, 3% churn a minute, about 6 cores, and 13 in the cold start.

| | b2287df | 4a3765b |
|---|---|---|
| Highest load average seen on the machine | 144 | 72 |
| Mean and worst 5-minute hostile share | 10.0%, 11.3% | 10.0%, 11.5% |
| Oldest sample; unverified | 20.0 s; 0 | 19.6 s; 0 |
| Slowest node, samples a second | **76: broken**, at 174 nodes | 80 |
| Starved; longest wait; slowest start | 0; 30 s; 35.0 s | 0; 30 s; 35.9 s |
| Flood delivered | 109x | 109x |
| CPU a sample; largest node | 55 µs; 25.8 MiB | 53 µs; 26.0 MiB |
| Round latency, p50 and p99 | 2.3 ms, 98 ms | 1.4 ms, 20 ms |

The first run's three worst windows were all 336 to 346 s, about when other work pushed the load to its peak; the attackers lost 669 packets in that run too. That suggests a stall of the machine, and does not prove one.
No fix was made for it between the two runs. A still earlier run was stopped after 2 minutes, for the starved attackers above.

## Looking for slack in the harness

`run liars --nodes 50 --duration 70s`, each run pinned to a core of its own, side by side on the busy 32-core machine. A third of so short a run is the cold start, so the figures are
about twice those of a long one. Microseconds of harness for each sample:

| Harness | Runs |
|---|---|
| a150881: `Sample` through the hand-written client | 40.4, 37.0 |
| `Sample` through Connect and net/http | 49.2 |
| Nine in ten on the look-ahead stream (d2d8971) | 40.7 (profiled), 37.8, 38.6, 36.8 |
| The same with `GOGC=400` | 39.6, 39.6 |
| The same with the host process under `SCHED_BATCH`, so that a daemon's write does not switch to it | 39.1, 39.1 |
| Both | 40.0, 38.0 |
| The stream, on the core with the one rule (78e70c2), which serves sooner | 34.0 |

Only the stream was kept. It wins back what Connect cost, and no more. By `perf`, half of the harness is the attackers, and 57% of that is the kernel making and queueing a datagram for each flood packet.
That is the load itself: packing more of them would also spare the nodes. The other half is the host process, of which the judge is 4% and the rest mostly the product's Go client and its wake-ups.
Deriving the attackers' keys is 10% of their time. A cache would win that at 50 nodes, and by estimate next to nothing among 200,000 identities that change keys every 3 s, so there is none.
A process takes 13 ms to start, which is 2% of a core when 50 start in 30 s.
