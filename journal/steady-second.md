# What a steady second is spent on

It goes with [held rounds](held-rounds.md), and amends the choice of the collector's setting in [last-of-the-cost.md](last-of-the-cost.md).

## The problem

[The bill of the run of 50,000](launch-at-full-size.md) put 0.79 of a steady second's 3.0 ms on "steps, wake-ups and rounds". That was a remainder, and no measurement.

## The profile

By `perf`, after held rounds had gone. *Large* is six daemons of `bench/cmd/steady` among 12,000 prefixes under the flood, each read by `WhenDue` through the Go client. *Small* is 0.9.2 in the lab's `flood`, with 100 daemons to a core.

| Percent of a daemon | Large | Small |
|---|---|---|
| Receiving and sending, in the kernel | 31 | 27 |
| Checking and making signatures | 19 | 10 |
| Dealing, with the seats that a round begins and ends | 3.3 | 5.0 |
| The rest of the API: reading requests, encoding, writing | 5.9 | 5.6 |
| The scheduler and its monitor thread | 3.1 | 2.5 |
| Marking and sweeping | 4.0 | 3.7 |
| Warming the memory before a step | 1.9 | 1.0 |
| Saves | 0.8 | 1.4 |

The rest is the protocol's work on packets, in which no function has over 4%. A daemon wakes once for each bunch of three rounds, and takes its step in that wake-up. A third of the API's part is its system calls. So nothing was changed there: to halve all the rest of it would gain 2%.

## The collector

A collection scans the same 3 MiB however little garbage there is, and wakes the monitor thread. Two thirds of a sampler's garbage are the tables of the verifier's library, which only a fork could keep. So the setting is what is left. These are shares of `GOGC=55`, side by side on one core, one run each:

| `GOGC` | 100 | **150** | 200 |
|---|---|---|---|
| A join among 12,000 | 0.96 | | 0.90 |
| A restart | 0.92 | | 0.87 |
| A flooded sampler | 0.97 | 0.97 in another run; 0.96 among 24 | 0.94 |
| A voter that is two hours old | 0.99 | 0.98 | |
| The sampler's own MiB, for 8.6 | 9.9 | 10.9, for 8.2 | 12.9 |
| The voter's, for 9.4 | 10.6 | 12.2 | |

55 had been chosen to meet a target for memory. But a core fills at about 200 daemons, which at 12 MiB each take 2.4 GiB, and the hosts of the large run have 4. So the processor is what runs out. By arithmetic 150 has seven eighths of the gain of 200, for two thirds of its memory. **It costs each daemon about 3 MiB.** An operator who is short of memory can set `GOGC`, and the soft limit of 64 MiB stays.

A higher setting only while a node starts was not built. The peak would be the same, and it is one more mechanism.

With held rounds, a flooded sampler that is read by `WhenDue` takes **0.85** of 0.9.2's CPU among 12,000 prefixes, and 0.875 among 24.

## Seen, and left

| | Size | Why it was left |
|---|---|---|
| A refusal wakes the daemon at each interval, where rounds come in bunches | The API has 18% of a cut-off daemon's 2.6 ms a second, and 9% of a launch on an idle core | To ask less often would delay the first round. To wait in `WaitReady` takes a place that the application's own watches need, and a held reply is a change of the API. On a full core the requests gather by themselves |
| The program's start | About 10 ms in the libraries' initializers, of which gRPC's reflection has 2.5, and 10 in opening the state and the API | No piece is over 3 ms |

## Were the narrow rounds marked?

In the run of 50,000, some node's 20 rounds held a third of the prefixes that independent draws give. That run kept no marks, so it can't be settled for that node. We tried for the like with ten daemons of each build among 12,000 prefixes. Each was stopped for up to 5.5 s at a time, and let run for 2 to 100 ms, with a spell of rest now and then. Independent draws give 394 prefixes in 20 rounds, and about 385 at worst.

| Two runs | Windows of under 360 prefixes | The narrowest | Windows without a mark | The narrowest of those |
|---|---|---|---|---|
| 0.9.1, which that run had | 180 | 180 | 3,391 | 386 |
| With held rounds and catching up | 58 | 281 | 3,833 | 385 |

**So every narrow window said `tooSoon`.** A starved node's view thins out, and it cuts rests short. We did not get down to a third. `--measures` now prints the narrowest window without a mark, so the next large run will tell.
