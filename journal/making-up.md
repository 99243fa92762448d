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

## Steps of up to 8 s are added to ages

A step of over 1.5 s stopped the rounds until the verdict, and among peers of 0.8.2, which state no clock, it cost a new proof: a third of the rounds at one step in 32 s. But a step of 4 s can hide a freeze of 4 s at most, and the gate bears a stall of 8 s anyway.

**The rule:** each step is added to the ages of the proofs from before it, and seats that it makes too old end. Witnesses are asked meanwhile, and take it off again. The node waits for them only while the steps of the last 30 s come to over 8 s. The driver's ring of small steps has gone into that one list.

| Option | Verdict |
|---|---|
| Add the step, and never take it off | A line or two less, but every step then costs what the last column shows |
| Let the core's clock leap by up to 8 s | The cause of three wrong answers in 0.8.2 |
| Ask 96 witnesses, of which 30 must be in step | By arithmetic the wait falls from 400 to 230 ms, for four times the challenges. It only moves the limit below |

`TestAStepOfUpToEightSecondsCostsNoRound`, of 512 rounds with a step every 32 s, among 150 and 5,000 resting prefixes. None is refused, and no proof is void. These say `TooSoon`:

| Step | Peers state clocks, or four fifths do | None does |
|---|---|---|
| 1 s | 0 | 0 |
| 4 s | 0 | 0 and 2 |
| 8 s | 6 to 7 | 52 and 84 |

`TestShortFreezesAfterWhichTheDateIsSetAreAddedToAges` makes each step a true freeze, and no peer or neighbour is older than it is said to be.

At first witnesses took all of a long step off. A second reader froze real daemons for 1 s and set their dates on by 7, and ages were half a second too low. Now the 2.25 s that witnesses can't rule out stay added after any step. That reader could not refute [the argument below](changed-tests/cuts-and-short-steps.md).

## What is left, and why no rule can end it

- **After a step of over 30 s, no safe node gives a round until peers have answered.** Take two nodes in the same state. One has its date corrected by an hour. The other is frozen for an hour, in which all its peers leave, and then has its date set. Until a packet comes that was asked for after the step, they have had the same inputs, so they do the same, and the second must refuse. Answers from a tenth of the peers prove nothing, since attackers can state any clock. So each such step costs a round trip and the rest of the median witness, which is 1.8 calls of `Sample` among resting peers. That is 5% at one step in 9 s, and any protocol has such a period. `Polls` and `WhenDue` make up for it, but `Sample` never waits.
- **Among peers of 0.8.2 such a step costs a new proof.** No packet of theirs tells 30 s from none: a cookie changes once in 2 minutes. So the node must do what it would after a real freeze, and that takes over 4 s, since speed must buy attackers nothing.
- Steps of 8 to 26 s are treated as the long ones. Some seats would outlast them, but the gate's proof does not outlast a stall of over 8 s.
- A poll whose single votes the reader has seen ends with `ErrExpired`, and so does a call of `Poll` or `Votes`. The caller asks again.
