# What a step of the date drops is made again

It follows [stated times](stated-times.md) and [peers' clocks](peers-clocks.md).

## Problem

A step forward may be the only sign of a freeze, so everything in flight is dropped: three polls, and up to twelve rounds that `WhenDue` holds. That kept under 5% of the rounds only at one step in 32 s. With a step every 8 and 4 s, the library's `Polls` gave 237 and 221 of 256.

## Options

| Option | Verdict |
|---|---|
| Hold the polls until the check says whether the machine stood still | **Unsound.** The check can miss 2.25 s, and a vote is stale after 1.7. So steps of up to 2.25 s, a quarter of the property's, would pass stale votes or still drop them. And a client can't use the daemon's verdict, since its own machine may have been frozen alone |
| Make the check exact enough for that | A peer reads a challenge up to 750 ms late, and so does the node its answer. The median of 24 is good to about 0.3 s, but only while the link's delay stays the same |
| A schedule that replaces another makes up for it unasked | A guess. A program that takes one result of each schedule would double its traffic |
| Give the new polls new numbers | It also serves readers of single votes. But numbers would run ahead of the clock |
| **Drop as before, and make those intervals' polls again** | Nothing is ever held across a sign, so no new way to be stale exists. It costs delay and packets, and no rounds |

Only the last was built. A schedule rewinds to the first poll that it has dropped. A reader that hangs up says how far `Behind` the next stream is to start, as the Go and TypeScript clients and `WhenDue` do. The refusal that each step gave a library's reader has gone, so a step no longer ends a streak.

## Results

`test/clocks` now steps both hosts' dates every 4 s, by 0.6 s to a year. Of 256 rounds, its 17 readers get 253 to 257, and every reader of polls 256. At a step every 2 s the library's `Polls` and `Stream` still get 256, and its `Sample` 243.

On 60 voting daemons on loopback, seven had their own date and their Go application's stepped for 96 s. Of 384 rounds:

| Step | `Sample` | `Polls` | With `EachVote` | `WhenDue`, 0, 1.5 and 3 s ahead: at first | Now |
|---|---|---|---|---|---|
| An hour, every 4 s | 379 | 384 | 384 | 384, **360, 360** | 384, 384, 383 |
| Every 8 s | 383 | 384 | 383 | 384, 372, 372 | 384, 384, 383 |
| 4 s, every 4 s | 379 | 384 | 383 | 384, 381, 379 | 384, 384, 384 |
| 2 s | 378 | 384 | 384 | Not run | 384, 384, 384 |
| 1 s | 378 | 384 | 381 | 384, 377, **257** | 384, 384, 384 |
| -4 s | 384 | 384 | 384 | Not run | 384, 384, 384 |

The daemons showed two faults that the property can't, since it has no `WhenDue` and its peers are always young:

- The round that fell due just after a step was dropped before the next event could replace it. An expired round now waits until it is overtaken.
- **A small step is added to ages, and a seat leaves only 3.5 s for looking ahead.** So for 26 s a third of the rounds had expired when they were due. That was so at any pace of steps, and nobody had seen it. Such seats now end sooner, but only when a round is dealt that far ahead. Ending them for every caller would have cost all of them 9% of their seats.

Those peers were busy, and answered the check at once. With none of them voting, they rest, and the check takes about half a second:

| An hour, every | `Sample` | `Polls` | `WhenDue`, 0, 1.5 and 3 s ahead |
|---|---|---|---|
| 16 s | 374 | 384 | 381, 383, 377 |
| 8 s | **359** | 383 | 372, 371, 367 |
| 4 s | **340** | 383 | **362**, 370, **355** |

So a step then costs `Sample` 1.8 calls, which is 5% at one step in 9 s. A long round trip adds to that, and the daemons had none. In the model, whose steps are coarse, a check takes 1.1 s.

At 3 s ahead and a step every 4 s, up to 8% of the rounds say `TooSoon`, since twelve are redrawn each time.

## A failure on a stalling machine

In one run beside the other real-time tests, readers of polls got only 209 to 243 of 256, and all others their pace. It did not recur in four runs, with busy loops or single stalls. Stalls of 80 ms, five a second for three spells of 4 s, gave the same pattern **without any step**: 239 to 257, and 250 to 256 with steps. The node then takes itself for overloaded, and the test's seven schedules ask for four times what it allows. So that was probably the cause. For a while the real-time run did not judge polls on such a machine (1fe65814). A second reader found that to be an allowance with no floor, so it went again. That run is as strict as in 0.9.0, at a step in 32 s, and the runs in virtual time have one in 4 s. `-step-period 4s` gives that through every interface. **It is not shown to hold on a busy machine.**

The next whole CI failed it again, with only two steps: the nameless readers of polls got 193 to 203, and the named ones 249. So the steps are not the cause, and that is how an overloaded node shares out its polls. Both failures came in CI's first 85 s, while eight steps compiled at once. We could not bring it about otherwise. Beside the same test of 7b3a4410, seven runs got 255 to 256 for its 249 to 251, at a load of 80 on 32 cores or with ten busy loops on each core. CI now runs that package alone, with its limits unchanged. **Why the node was overloaded is not traced.**

## A wrong guess

Polls were told from a sign by their time, and a poll that was made again began at the sign's own instant. In virtual time it was dropped for ever. Each now keeps the last sign that it began after.

## What is left

- **From a step of over 1.5 s until the verdict, the node gives no rounds.** After a long step no rule could, so such steps stop any safe node if they come faster than a check ends. A second reader agreed, but showed that a step of up to 8 s could be added to the ages instead. That would be a third kind of step, and would leave the long ones as they are, so it was not built. `Sample` never waits and has no schedule, so it loses the calls of that time, and so does a stream without look-ahead. The check takes a round trip and the median witness's rest.
- A poll whose single votes the reader has seen ends with `ErrExpired`, and so does a call of `Poll` or `Votes`. The caller asks again.
- Peers of 0.8.2 state no clock, so among them a step of over 1.5 s can't be told from a freeze, and costs a new proof. The same third kind would spare them that up to 8 s, which is what 0.8.2 bore.
