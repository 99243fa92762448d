# Tests that failed by chance

Fixed, in the tests. CI had refused two changes of four, each for one such test. A reviewer then stopped the tests' process for 0.5 to 1.2 s every 2 s. Eight tests of `client` and `server` failed, and one hung for good.

## Causes

**Promptness was asserted in real time.** The product rightly refuses what is late, so a stall gave an `ErrExpired` or a gap that the test took for a fault. `TestRefusalWithdrawsHeldRounds` then waited for a round that had been dropped.

**A test in virtual time rested on a race.** Twelve rivals and a schedule began at one instant, and `TestAScheduleWhosePollsAllGoStaleSaysSoBeforeItsReplyLapses` demanded an `ErrExpired`. Goroutines that wake together run in any order, whatever the seed. We logged the events of 180 runs on 60 seeds, and 12 failed as CI had. In those the schedule's second poll had won its race, and gave a result. So no stale poll was owed an event, and every refusal said `ErrOverloaded`, which was true. The longest silence in any run was 8.4 s, for a limit of 10. The product was right.

**An expected failure failed when it passed,** though many show only on some seeds or schedules.

**`TestVotersOnNarrowLinks` skipped itself** after a stall, and so could not fail on a loaded machine.

## Fix

| What | Now |
|---|---|
| Timed tests of `client` and `server` | They run unchanged in a bubble, over sockets in memory (`test/bubble`). Each bubble has a deadline. The product has three seams for it: `endpoint.Dial`, `clock.Virtual`, and `rawconn.Conn` as an interface |
| The test of stale polls | Each poll is held up for 3 s by construction, so all go stale on every schedule. Without the product's rule its schedule is silent for 3 minutes. The rivals' case stays, and demands only the 10 s |
| `knownbug.Shows` | It fails on a pass only with `KNOWN_BUGS=must-show` |
| Narrow links | Queries and polls that the test's own stall touches are left out, and as many others measured. The limits are the same, and nothing is skipped |
| `.ci/run` | It compiles before the timed steps, and no step waits over 20 minutes. `.ci/stall` makes the stalls |

## What failed

Our first case for stale polls had each packet cost 15 ms. The node's own upkeep then made its steps 8 s long, and the schedule was silent for 16.6 s. That is [the known cost](stale-polls-silence-schedule.md#cost) of two steps, on a node that could not carry even its sampler.

A mutex does not count as a wait in a bubble, so the one test that held a lock across a sleep hung. It now uses a channel.

## Cost

The timed tests no longer use the kernel's sockets. Those of hang-ups, queues, crowds and the contract still do. The tests of `client` take 0.2 s, and the 53 that moved in `server` 1.2 s.

The stalls are no step of CI. They would double its tests in real time, and with that the chance that an unknown flaw in one refuses a sound change.
