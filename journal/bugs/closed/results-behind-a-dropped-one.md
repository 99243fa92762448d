# Results behind a dropped one repeated peers, and did not say `tooSoon`

Ended in 0.9.0, in which [an open round gives no rest](../../open-rounds.md). That entry also traces the eight, and names the new tests. What follows is of 0.8.2. Found in [a tester's record](../../fault-check.md#a-testers-record-of-082).

## How it showed

While the cores were full, 339 of 6.0 million seats came again within 20 rounds, unmarked. All were in schedules, and in the first four results after a gap in the numbers. All but eight came after 13 to 19 rounds. Those eight came after 2 to 9, and were not explained; they may be two seats that the checker matched to one handshake.

It repeats on real daemons among 10,000 played peers that take 250 to 600 ms to vote. Four daemons were each paused for 1.15 to 1.55 s, about every 6 s:

| | Results | Unmarked seats after 18 or 19 rounds |
|---|---|---|
| No pauses | 1,352 | 5 |
| Pauses | 1,229 | 68 |
| Pauses, with the fix | 1,239 | 7 |

Two seats of one host that are drawn in one second look alike, which gives about four at each distance.

## Cause

A seat rests for 19 rounds, and polls that are still open count among them. If one of those is dropped, the node prolongs every rest. But the polls behind it have been dealt already. `WhenDue` marked such rounds, and nothing else did.

## Fix

Whoever drops a round for the caller marks those that were drawn behind it, with all their peers:

- The node, for any poll that goes stale or is given up. After a pause it first drops a user's stale polls, so that a new one needs no mark.
- The server, for a schedule's result that expires before it is sent.
- The Go client, for a far daemon's rounds.

A round that the caller itself drops and reports marks nothing. The caller has seen it, and one that drops marked rounds would else drop all for ever.

## What is left

Calls that overlap can end in any order. A result may be handed over before an earlier call is given up, or before the node hears that the server or the Go client has dropped one. Its peers may then come a round early for each such call. Holding results back would undo the point of overlapping calls. Not counting open polls as rest would cost every such caller a round of seats for each, a seventh more draws at the usual pace. Neither was built.

## Tests

`TestResultsThatWereDrawnBehindADroppedOneSayTooSoon`, `TestOnlyPollsThatWereDrawnBehindOneThatIsGivenUpSayTooSoon`, `TestCallersThatHaveYetToDropStalePollsSpoilNoNewOne`, `TestResultsThatWereDrawnBehindOneThatExpiresInTheServerSayTooSoon` and `TestRoundsThatAFarDaemonDrewBeforeItHeardOfADropSayTooSoon`. `TestAResultThatOvertakesAPollWhichIsThenGivenUpIsNotMarked` is expected to fail.

## Cost

A drop has the results that were open behind it marked, up to six at the usual pace, whether or not a peer did come early. No draw or packet is added.
