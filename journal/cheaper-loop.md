# The loop, between the socket and the API

**We meant to halve the cost of the loop, the logic and sleeping. A voter's fell by under a tenth, and a flooded sampler's did not fall.** It is spread over 400 functions that each run cold. Only two changes gained over 1% of a vote: a clock without system calls, and one wake-up fewer for each poll, which slowed polls too much and was reverted.

[A later attempt](cheaper-votes.md) found why, and brought the five wake-ups back. They [went again](hash-chains.md#without-the-longer-allowance), since they slowed the median poll among 24 prefixes.

## Problem

A vote took 112 µs at 9d205b9b, of which the loop and logic were 28 and sleeping 15. 7b3a4410 took 1.04 to 1.07 of that, mostly since [each open round costs a draw](open-rounds.md). [Kept keys](kept-keys.md) remove most public-key work, and that alone does not reach 0.70.

## Method

`steady`, with the builds side by side on one core of a busy virtual machine, two to four daemons each, for 45 to 120 s. Equal builds differ by about 1%, so smaller gains are from `perf record -C`, at 5 kHz. That adds a third to the cost, and probably overstates cache misses.

To count lines and pages, a voter ran under callgrind with `--cache-sim=yes`, and read 2 MiB at each wake-up to empty the simulated cache. A second run had lines of 4,096 bytes. X25519 was stubbed out, since with it the daemon could not keep up, and then made no real steps.

## What a wake-up touches

At 7b3a4410, outside the kernel, with 25 wake-ups a second:

| For each wake-up | Lines of code | Lines of data | Pages of code | Pages of data |
|---|---|---|---|---|
| Go's runtime: scheduler, allocator, copies | 360 | 420 | 35 | 62 |
| `poll` | 270 | 105 | 17 | 19 |
| `driver`, `udp` and `clock` | 280 | 150 | 14 | 29 |
| Seals and their hashes | 240 | 60 | 12 | 11 |
| `view` | 60 | 100 | 3 | 8 |
| The rest, with the API, but without `Warm` | 500 | 260 | 55 | 39 |
| All | 1,710 | 1,100 | 136 | 168 |

That is about 200,000 instructions. They would take about 50 µs in a hot loop, by arithmetic, and take about 160. No function of ours has over 2% of the lines. A step already leaves the sampler's parts alone until they are due, and a table of deadlines would spare only `watchUplink` and the ration, which are 3% of the lines. To remove one reader of a cold line mostly moves the miss to the next. So we did not rebuild the step.

Of a voter's 44 thread switches a second, 25 were steps. Nearly all the rest were the API's: each request, and each read by the client, since Go's poller also waits for room to write. The monitor thread took 0.2% of the time, and no thread spins. A sleep is `timerfd_settime` and two calls of `epoll_pwait`, the first of which does not wait.

## The roofline

The shares are by `perf`, with both builds in one run and nodes that live for a day. They are scaled to 9d205b9b's cost without it. Logic here includes dealing, the schedule and the kept keys' table.

| µs: 9d205b9b; now; limit | Vote | At 20 rounds | Flooded sample |
|---|---|---|---|
| Public keys | 26; 5; 9 | 6.7; 1.5; 1.8 | 9.0; 5.6; 3.6 |
| Seals | 5; 5; 5 | 2.0; 2.7; 2.7 | 0; 0.4; 0.4 |
| The kernel's UDP | 23; 22; 13 | 14.1; 12.5; 7.7 | 10.2; 10.4; 6.8 |
| Sleeping and the scheduler | 14; 14; 11 | 6.3; 3.7; 3.0 | 0.7; 0.8; 0.8 |
| The API | 9; 9; 1 | 5.3; 5.8; 0.7 | 2.1; 2.1; 0.2 |
| The loop, parsing and logic | 34; 30; 0 | 15.7; 15.0; 0 | 12.5; 13.0; 0 |
| The collector, saves and the rest | 2; 1; 0 | 0.9; 0.6; 0 | 2.1; 1.4; 0 |
| All | 112; 86; 39 | 51; 42; 16 | 36.6; 33.7; 11.8 |

The limits are an earlier study's arithmetic, which did not count on kept keys. The figures for now include others' changes to the API and the pings.

### The limit of zero

It priced logic at nothing. But `bench/cmd/floor`, which only sent, read and sealed, took 0.70 of a voter in our run, with 32 wake-ups. And cold logic costs about 40 ns for each line, whatever it computes. So the limit for any Go program that makes these checks is probably near half of what is left.

## What each change gains by itself

| Change | A vote | At 20 rounds | How known |
|---|---|---|---|
| `clock.Now` without a system call, the date read once a batch, no second copy of the polls' packets, and no empty maps (d4ee1e74, e757c256) | 3.3% | About 5% | Side by side; the profile |
| A poll reuses the last one's ballots (bbba1c44) | 0.7% | 0.7% | The collector's share, with the server's reuse of votes |
| Rows of 16 slots, each with its next change (4756bdd9) | 0.3% | 0.7% | The profile. A simulation's output is the same |
| A peer is dealt with its cookie; no ration is looked up (460c776b) | 0.4% | 1.3% | What they had in the profile |
| An outbox gives back a start's room (c53116ec) | | | 0.3 MiB of the live heap |

### The clock

Clocks were 3% of a voter, and 5.7% at 20 rounds. We had thought that a system call of 0.2 µs could not matter. But a step made ten, a schedule two for each open poll, and the first is cold.

Go has no quick way to `CLOCK_BOOTTIME`. But a suspend adds the same time to the date as to that clock. So while the date keeps step with Go's monotonic clock, the last exact reading can be carried forward. We first built this for the driver alone, because of `testing/synctest`. There a time has no monotonic reading, which is easy to see, so every caller now has it.

## What lost

| Tried | Result |
|---|---|
| Reading the step's 228 hot functions, 130 KB, before each step, so that their misses overlap | 1.002. It took 4.6% of the time, and saved as much. So misses of code are about a twentieth of a vote |
| The heap in huge pages; the program too | 0.986; 0.992, for 2.6 MiB more. Collapsing only full ones: 1.009 |
| A raw `nanosleep` after a step that has woken nobody (ede6975b, reverted) | 0.970. That is a bound, since calls, timers and the collector wait for it. A true one would have to find and watch the runtime's own poller |
| No profile of allocations; `FreeOSMemory` after the start | No gain in memory beyond the noise of 0.2 MiB |
| `GOGC=50`; 35 | 0.6 to 0.8 MiB less, for 1% of the CPU; 1.3 MiB less, for 3% |

### Five wake-ups

**It saved 3 to 7% of a vote, in three runs. It was landed (a98b60be, ec56b57a, 00b70074), and then reverted (a4492dee).** A wake-up costs a voter about 95 µs in all, mostly since the kernel's paths for sending and reading are cold too. The median poll may be up to 10 ms slower than 9d205b9b's. A model of the benchmark's network, with round trips of 20 to 300 ms and 2% loss:

| Wake-ups in 250 ms | First repeat, ms | Median poll | Mean | 15th vote |
|---|---|---|---|---|
| 6, as it was | 331 | 331 | 399 | 257 |
| 5 | 331 | **387** | 410 | 264 |
| **5** | **339** | 339 | 411 | 264 |
| 4 | 339 | 419 | 434 | 275 |
| 5, and near peers are asked again sooner | 331 | 331 | 398 | 263 |
| 4, the same | 339 | 419 | 423 | 274 |

**The median stands on a cliff,** in 9d205b9b too. Only 58% of polls end at the read for their repeat, and the rest at least a pause later. So single runs of either release give 335 or 375 ms. Asking near peers sooner would need each seat's round trip, and buys no fourth wake-up.

We first doubled [the allowance](gathering-by-demand.md) and moved the repeat for all nodes. That was wrong in three ways:

- Where round trips are short, a poll that waits for all 20 would be about 12 ms later, by arithmetic. So the allowance became a twentieth of the time that the node's polls take, from 9.5 ms to 19.5. Near networks were then as before.
- At 20 rounds the median was 36 ms later, for 1% of the CPU, since results wait for each other. So the upper bound fell with the pace, and from 8 rounds a second nothing changed.
- `TestOverloadCostsOnlyTheExcessPolls` failed, with attackers at 12.36% where 12.345% is allowed. Over nine seeds it failed four times with the later repeat, and three times without: that limit lies at its mean. The repeat then moved only at nodes with the larger allowance, which that test has none of.

**What it cost,** on daemons, with the repeat 8 ms later: the median poll took 6 to 13 ms more, and the mean 12 to 17. Missing votes rose from 1 in 10,000 to 2. The median was too near its bound, so we made that 6.5 ms. Three alternating runs then gave a median that was 5 ms slower where nodes live for a day, but **19 ms at the brief's churn and among 24 prefixes.** We had measured only the first, and the shorter wait probably moved it nearer the cliff. A vote took 0.76 in those runs, and so missed 0.70 anyway. Without the change, one run on a fresh seed gave 0.79, and a median of 341 ms for 339.

### Fewer draws for open rounds

A voter has two or three polls open, and so draws 23 a second for 20. That is about 2% of a vote, and more at the brief's churn. At four rounds a second 21 would do, since a seat is still dealt four times. But that holds only near that pace. These are seats that came too soon in four minutes, among 12,000 prefixes with 5% dead:

| One more draw for | 250 ms, 3 open | 235 ms, 2 open | 235 ms, 3 open | 300 ms, 4 open |
|---|---|---|---|---|
| Each open round, as it is | 0 | 0 | 0 | 0 |
| Every two | 0 | 198 | 0 | 3,950 |
| Every four | 0 | 198 | 6,496 | 5,892 |

6a80c871 worked out from the pace how often a seat is dealt, and gave the usual voter 21 draws. Of 768 cases, with 300 to 12,000 prefixes, 16 paces and up to 12 open rounds, it marked rounds in 23, where the plain rule does in 2. No gain may make rounds less independent, so it was reverted.

### Without the guess of a batch's size

`batch.go` guesses from an application's times how many queries to hand it. Every simpler rule lost votes of programs that follow the manual, in the tests' model:

| A batch has | 32 workers of 340 ms | 7 workers of 88 ms, varying | One that is 225 ms away |
|---|---|---|---|
| As it is | 100% | Over 97% | Over 85% of what is possible |
| Always up to eight | 0% | 53% | The same |
| What took 350 ms last time | 19% | 86% | The same |
| What took 150 ms | 100% | 85% | 13% |

The first two want one query and the third eight, and only their times tell them apart. A caller could state its size, but whatever the default, one kind of today's programs would break. So it stays.

### One rule for dealing

A usual round makes two of `dealSeats`' passes, and all of it is 1.2% of a vote. One pass that ranked every seat would cost more. We weighed one pool for all the users of a caller, to which a seat returns once it has rested. That ends ownership, and keeps a stream independent of the one that it replaces. But a greedy user would then take its kin's new seats, and `Poll` promises independent rounds whatever `Sample` is asked. It was not built.

## Two bounds on draws that failed

`TestRoundsAreIndependentHoweverTheyAreAsked` counted too many challenges in two cases, whose rounds were independent. On 30 seeds:

| Challenges a second: mean, and seeds over the limit | Limit, with 1% of room | 7b3a4410 | Now | Now, over 10 or 20 minutes |
|---|---|---|---|---|
| A tenth missed, over 5 minutes | 27 | 26.0, 1 | 26.2, 3 | 26.2, 0 |
| A fifth on standby, over 1 minute | 40 | 36.6, 0 | 39.1, 10 | 39.0, 0 |

The first is luck. **The second is a real cost of [laps](laps.md), of 7%:** a node at its floor now aims 2.5 points under its count, not 1, and with 1 the mean is 36.7 again. Both limits stay, and the means are taken over longer. On two seeds a run of misses still [outruns the margin](bugs/open/k79-dependent-after-a-jump.md).

## Left

- A flooded sampler's step is 3 ms of mostly warm code. Its logic is pushes (6%), draws (9%), lists (6%) and dealing (4%), nearly all as misses of data. Reading the flood is 17%. A socket filter could drop unasked lists, but an attacker would send something else.
- A poll starts in a second step, right after the one that rings its alarm. To merge them would save about 0.4% of a vote, and 1.2% at 20 rounds, but a step would have to wait for callers.
- gRPC's reflection keeps about 0.4 MiB of the heap alive, all of it pointers. Without it a daemon would be about 0.7 MiB smaller, by arithmetic.
