# When a node wakes

## The problem

A node handles about 42 packets a second and is otherwise idle. With 300 nodes in one busy process a sample cost 26 µs of
CPU. The same code with a process for each node cost 52 µs. The work was equal, so half of the cost was going to sleep and
waking: leaving the idle state, the Go scheduler, and caches that have gone cold.

## Method

`GOMAXPROCS=1 go test -run '^$' -bench Processes ./test/node` starts 150 processes on loopback, one node each, serving four rounds of
20 a second. Each reads its own CPU time, kernel included, over 20 s after 25 s of warm-up. The four variants ran side by
side, three times, on a 32-vCPU Xeon virtual machine that other work kept at a load average of 48 to 60. The standard
library's Ed25519 took 30–35 µs to sign and 64–93 µs to verify there a few minutes later. Trust the ratios more than the
times. Every handshake was signed. There was no flood.

## Options

| The loop wakes | CPU, µs a sample | Wake-ups of the loop a second | Thread sleeps a second | Code |
|---|---|---|---|---|
| For every packet, and by a deadline every 125 ms | 81.7, 79.4, 84.1 | 46 | 69 | 0bdce8f |
| Every 125 ms, by a Go timer | 47.6, 47.2, 50.4 | 8 | 34 | dfa3136 |
| **Every 125 ms, by a timerfd** | **42.5, 37.4, 39.3** | 8 | 12 | a1c4948 |
| Every 250 ms, by a timerfd | 30.3, 30.6, 32.0 | 4 | 8 | `core.Step` changed |

Four of the thread sleeps in each row are the benchmark's client. The Go timer row was measured by putting
`clock.NewGoSleeper` back into the timerfd code, so that the client was the same.

Stepping on a timerfd halves the cost of the usual Go UDP server. It needs three things:

- **The socket stays out of the runtime's poller** (`internal/udp`). Otherwise each packet wakes a thread, reader or not.
- **System calls are raw.** An ordinary one wakes the runtime's monitor thread, which then polls at 20 µs. Ours never block.
- **The timer is a file.** The runtime's poller waits in whole milliseconds and the monitor thread wakes for every Go
  timer, so one firing cost between three and four thread sleeps. A timerfd costs one.

The price is latency: a packet waits up to a step at each end. Slots are verified seconds ahead, so a serving node does
not notice, but joining is a chain of round trips and does. That is what stands against a longer step, whose effect on
recovery these runs did not measure.

## One wake-up for a round and a step

A daemon with a client still woke 12 times a second: for the step, for the call, and once more when the client read the reply, because Go's poller also
listens for room to write. In a process with one thread, a round that comes when a step is nearly due now starts that step (`pacer.go`). While rounds come the
timer runs a sixteenth late, so it drifts into line within 16 steps. The process yields once before such a step, so that a client on the same core reads first.

With 50 daemons on a core, thread switches fell from 14 to 6 a second. Alone that saved 5% of CPU (45.5 to 43.2 µs a sample, one run, side by side on a busy
machine). It also keeps a punctual client's round from ever meeting a step. [speed.md](speed.md) has the sum of the gains.

Other rounds did wait for the whole step, since one thread looks at its sockets only when every goroutine waits. So between batches, every 250 µs, a step
sleeps for a nanosecond. At the busiest node, for a client that asks at random times, p99 is 536, 433 and 343 µs with that, and 818, 807 and 900 without. It costs
that node about 8% more CPU.

Three comparisons showed no such gain, and 2 to 3 ms either way. They ran several busy daemons, and the clients beside the flood, on a shared set of cores. Probably the
virtual machine's kernel stacked them on one core; a core for each process ended it. Blaming the benchmark's garbage collector was a wrong guess.

## Under load

A stock Linux socket holds about 185 full-size packets. The loop shortens its sleep at once so that a third of the
socket's capacity gathers in a step, and lengthens it again by doubling. A flood that starts abruptly can still overflow
the socket during its first step. The loop always sleeps at least 1 ms, and runs the timers at least every 4,096 packets.

## What is left

`perf` over the timerfd processes: verifying 27%, the scheduler and poller 18%, signing 15%, `sendmmsg` 15% (on loopback
that includes delivery), `recvmmsg` 5%, the client 4%.

Three later runs, at 57e9ea8 and load averages of 33 to 124:

| Set-up | CPU, µs a sample |
|---|---|
| 300 nodes in one process (`GOMAXPROCS=2`, `-bench Network -benchtime 80x`) | 23.3, 21.1, 23.0 |
| A process a node, one thread | 33.0, 33.6, 31.9 |
| A process a node, `GOMAXPROCS=32` | 37.1, 37.8, 36.4 |

By then the core answered a step's challenges with one signature, so it signed 0.09 times a sample instead of 0.25.

## Rounds

`Sample` takes the mutex that guards the core. The loop holds it for one packet or one `Advance`, never across I/O, and
yields to a waiting caller before it takes it again. A round can therefore wait for one batch of signature checks. In the
300-node runs, with cold caches, a round took 5–6 µs at the median, 39–49 µs at p99 and 140–372 µs at p99.9.

In a tight loop on the same loaded machine (`-bench Sample`), a round of 20 took 3.2–4.7 µs and **missed the goal of
2 µs**. Over half of that is its one allocation of 4,864 bytes. `SampleInto` reuses the caller's slice and took
1.5–1.9 µs. A smaller `Peer` was considered and not built: the 64-byte service key would need a second allocation.

## A wrong guess

That `CLOCK_BOOTTIME`, read by a real system call, would dominate a round. It is about 6% of one.
