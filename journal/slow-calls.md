# Where a call waits on a one-core host

## The question

On [1,000 hosts](thousand-hosts.md), 22 nodes on sound hosts fell under 80 samples a second. Those that we looked up had clients that call `Sample`. No wait was traced. [One cause](bugs/closed/k17-slow-callers.md) was later staged on one machine, with busy loops for the rest of a host's work, and mended. That mend has never run on real hosts.

**Does a one-core host whose traffic crosses a real network keep every call in time, and if not, where does the call wait?**

One machine can't say. A core of it that runs 150 daemons, 96% busy, answered all of 1,625 calls within 100 ms, through 2 s of three busy loops too. But there the kernel's threads, the disk's work and interrupts have other cores, no tunnel takes its turns, and no hypervisor charges for packets.

The plan is 16 one-core hosts with MTU 1,500. With `--gather 50ms` each sends as many datagrams as one of 1,000 relaying hosts, and one can be lost without the attackers passing a tenth. Three runs of ten minutes: `tessellate` with 50 samplers a host, the same with real faults (`lab/sim/testdata/real-faults-16.toml`), and 100 a host.

## The trace

While a call is open, its client looks at the states of the daemon's threads every 40 ms. The time since the last look goes to what it sees: stopped, on the disk, runnable or asleep, less what the daemon ran. As much as a look is late, the client's own process was held up. A quick call ends before the first look, so the trace adds no load until something is slow.

Reading `schedstat` before and after each call was not built. It would cost every call 20 system calls, and it counts a wait only when that ends. Nor was a trace inside the daemon, which can't see the time before it first runs.

## What the hosts showed

**No, not every call. It waits while the hypervisor has the core,** in pieces too short to count as a stall. The lab then gave what was left to its own processes first.

Every run that was made is here. The hosts differ up to twofold, and what is stolen from them changes by the minute, so no two runs are a fair pair. Product commits came between them too.

| Daemons a host, seed | Lab | Calls | Over 100 ms; over 250; slowest | Their time: client's process; daemon waits for the core; asleep | Stolen meanwhile, at most | Slow nodes |
|---|---|---|---|---|---|---|
| 50, 520301 | 88f0b3f7 | 164,589 | 22; 3; 0.38 s | 49; 36; 15% | 96% | 1, at 76 a second |
| 100, 520303 | 88f0b3f7 | 328,665 | 107; 30; 0.69 s | 66; 13; 21% | 92% | 14, the slowest at 72 |
| 50 with real faults, 520302 | 82dcce74 | 186,957 | 2; 0; 0.10 s | 100; 0; 0% | 100% | 0 |
| 100, 520303 | a870f56d | 328,837 | 14; 0; 0.24 s | 84; 6; 9% | 38% | 1, at 798.7 of 800 |
| 50, 520301 | a870f56d | 164,464 | 4; 0; 0.19 s | 86; 14; 0% | 100% | 0 |
| 100, 520303 | e54367d6 | 329,107 | 45; 1; 0.29 s | 86; 5; 9% | 98% | 2, the slowest at 72 |

The third to fifth had the product of 0b1e50d4, and the last that of d14e180c with the new `WhenDue`. Fair and Verified held in all, no start took over 59 s, and no node went unsampled for over 29 s.

- **Sixteen hosts were enough to show it.** The first run's slow node was on a host that the old rule calls sound: 6% stolen over the run, and no standstill over 0.1 s. Theft comes in spells. In the second run that host lost 25 to 42% in most seconds of two spells of 40 s, and 8% over all.
- **The disk and the daemon's own work each had under 1%** of the slow calls' time. So our guess of a slow save was wrong, at least here.
- **"Asleep" is an upper bound for locks and timers.** The first two runs also counted there the time in which a reply lay unread (mended in 80bbc272), and a few calls that ended after the run. A daemon that answers and then takes a step is still counted so.
- **Twelve of the 14 were on one host,** which stood still for 0.58 s. Up to 0.65 s of a call's 0.68 s were stolen. Nothing that runs on the host can mend that.
- **The other two had greedy clients,** which read a stream of 40 rounds a second. So had the one of the fourth run.
- **100 a host never kept Steady.** In the last run no client dropped a round, and no greedy one was slow. Its two slow nodes came in the cold start, on a host whose core was full, with 12% stolen over the run. The other 15 hosts held.
- **The faults** were a pause of 40 s, a loss of power for 23 s, a destroyed host, and two hosts cut off for 45 s. The large side served all its rounds. Nodes served at most 14.9 s after the pause, and 11.7 s after the heal. One host had 23% stolen, and no call over 0.11 s. We erred in destroying a host with a seed: newcomers who know only that one may refuse for good, so the judge calls Steady and Recovers "not judged". Of the 29 nodes that had no seed in reach at some time, one refused. Calls that were open during the pause are not counted.

## What we changed

**In the lab** (833e9822). This gain is the harness's. A called daemon stood back by 10, which a volunteer's does not. And on one core all clients shared one Go thread with the uplink and the judge. We staged the theft on one machine: two hosts of 40 nodes on one core, and a real-time process that takes 16 ms of every 20 for 3 s, seven times.

| Of about 1,920 calls | Over 100 ms | Over 250 ms | Slowest | The harness's µs a sample |
|---|---|---|---|---|
| Before, two runs | 68, 72 | 5, 13 | 0.34, 0.58 s | 23.1 in the second |
| A second thread for the clients | 100 | 27 | 0.58 s | 26.2 |
| Called daemons keep their priority | 18 | 1 | 0.28 s | 24.1 |
| **Both** | 3 | 0 | 0.12 s | 24.0 |

All of these broke Steady. A fifth of a core is less than the load, and the daemons at the lowest priority waited up to 3.4 s, twice their streams' look-ahead.

**In the product** (e54367d6). `WhenDue` dropped a round once its reader was an interval late. That is 25 ms for a greedy client, and 50 ms at 20 rounds a second, while the median host stands still for 40 to 70 ms at some time in ten minutes. A fourth miss also drops the whole look-ahead, and any miss raises the draws for a minute. Now a reader may be 250 ms late at any interval. In virtual time, at 20 rounds a second among 1,000 peers:

| The reader: before, now | Rounds a second | Draws a second | Peers shared beyond chance |
|---|---|---|---|
| Stalls for 200 ms after one round in 20 | 17.3, 19.9 | 90, 30 | +1.0%, -1.0% |
| For 400 ms | 14.7, 17.3 | 107, 91 | +1.5%, +1.1% |
| Takes 80 ms over each | 12.4, 12.4 | 131, 143 | +1.3%, +1.0% |
| Takes 120 ms, with no look-ahead | 8.3, 8.3 | 74, 89 | +1.2%, +1.1% |

The price is in the last two rows: a reader that never keeps up gets its rounds up to 250 ms after they were due, and costs up to a fifth more draws.

## What still needs 1,000 hosts

Where calls wait does not. More hosts would only meet worse thefts: one in these 16 host-hours broke Steady whatever we do, and a full run has 167. What only the size can show is the cold start of 50,000 real daemons on this code, and the handover below among 1,000 hosts.

## No more suspects

A host's summary had room for 15,000 of its 600,000 seatings, so the hosts thinned them, and `settle` had to go back for the rest. The hosts were gone by then.

| Option | |
|---|---|
| A better lottery | Not built. No host knows what the others lack, so suspects would only be rarer |
| Report every sighting | Not built. By arithmetic over a gigabyte from 1,000 hosts |
| Only a node's first and last in each two minutes | Not built. The verdict would be exact, but a part would take about 200 KB |
| **Hand each sighting to the host of its node** | Shipped. Exact, and a part among 1,000 takes at most 33 KB, for 48 |

A host keeps what it gets no receipt for, so a fault costs size and no sighting. The lottery, the suspects, `settle` and `--keep` are gone. The price is one TCP connection from each host to each other at the end, and a large checkpoint on a host that expects to be killed.

On the 16 hosts a part took 15 to 24 KB with 50 nodes. With a host destroyed, all others had ended within 25 s.

The handover [was later changed](full-size-on-hosts.md) to go by rows and columns. That entry also repeats the run with faults, and has one on 500 hosts.
