# A caller that gives up many polls meets too few peers in the rest

Fixed by [stated users](../../stated-users.md). The sections before "The fix" describe dc743fb. It is the cost of the fix of [late-peers-dealt-again](late-peers-dealt-again.md), and was measured with it. A tester of that fix found the case of `EachVote`.

## How it shows

Among 1,000 peers, 20 results in a row should hold 0.98 of the peers of independent ones, or more.

| Caller | Met | Now |
|---|---|---|
| Cancels every other call of `Poll` after 100 ms | 0.85 | The same |
| Ends each schedule while it waits for the third, fifth or 21st result | 0.87, 0.97, 1.00 | The same |
| Reads `StreamPolls` without a pace, and hangs up at the first, second or fourth result | 0.84, 0.87, 0.91 | 1.01, 1.01, 0.99 |
| The same, but 50 ms after the second | 0.88 | 0.89 |
| Loops with `EachVote`, and breaks at the first, second or fourth result | 0.87, 0.89, 0.96 | 0.985, 0.995, 1.00 |

The readers of `StreamPolls` used a real daemon, and the rest the simulated clock. A poll that ends at its `Timeout` loses nothing.

## Cause

The round that was given up counts as dealt, so the caller goes through the view in fewer of the rounds that it sees.

## What was mended

Results keep their order. So if a reader leaves at a result, no reply could have made it see those behind, and all of them can be taken back.

- The daemon asked its schedule for the next result before a reader without a pace could hang up. It now gives that reader 10 ms, if another poll is under way and the interval is 80 ms or more.
- With `EachVote` those polls counted, since their votes may have been used. They are now taken back, however many votes were shown, and their seats rest for a quarter of the view. A late tenth gets 9.6 to 10.5% of such a loop's queries.

## Why the rest stayed open

A caller that gives up while it waits would have seen the round if its peers had been quicker. The node can't tell whether it would have left anyway. It has three choices:

- The round counts, as now. A caller that gives up half then needs 800 samples for 20 results. At 80 a second, the view has 620 seats in that time.
- Its seats come again sooner than those that were seen. That gave 1.00, but late peers tripled their share. They can stay in the line until a round is rich in them.
- The next poll asks the same round, until one is seen. The results are then just the rounds that were dealt, but one silent peer stops an impatient caller until its seat ends. This was not built.

So within the node's draws, no rule gives such a caller both independence and results that peers can't steer. A bias is worse than repeats.

## What else was tried

- Letting a call that is given up prolong all rests alike met 0.84. For the loop with `EachVote` it met 0.89.
- Taking that loop's polls back with no rest gave its results 1.00, but its early quorums 0.77. With half a view of rest, they met 0.98 and 0.91.
- Taking them back only if they are young, or have shown few votes, was not built. An attacker in the poll ahead could then have the rounds that are poor in attackers used up, by replying late.
- Ending a poll at its context's deadline with the votes so far was not built. It does nothing for a cancellation, and `Timeout` does it already.

## Cost

A reader without a pace can get an event 10 ms later, and a poll can start that much later. Polls that are missed in a stall of the daemon which begins in those 10 ms are not made up for.

A loop that breaks at a result but also acts on the early quorums of later polls meets their voters again sooner. With a twentieth of the peers silent, and a break at the first or second result, its quorums of 15 meet 0.82 and 0.88. They met 0.86 and 0.90, and 0.97 with no break. With no silent peers they rose from 0.85 to 0.96.

## The fix

The three choices above assumed a fixed number of draws. Now a round that is given up prolongs all of its caller's rests alike, and the node draws the seats that are then lacking. Nothing is taken back, so no seat comes sooner for a late reply.

The caller that cancels every other poll meets 1.001. The loops with `EachVote` meet 0.998 to 1.000, and their early quorums 0.97, as with no break. Giving up half of its polls doubles a caller's draws.

## Tests

`TestACallerThatGivesUpHalfOfItsPollsHasIndependentResults`, `TestALoopOverSingleVotesThatEndsAtAResultHasIndependentResults`, `TestVotersBehindTheResultThatEndsALoopDoNotComeAgainAtOnce`, `TestScheduleIsNotAskedOnForAReaderThatHangsUpAtAResult` and `TestPeersWhoMakeACallerGiveUpAreAskedAsOftenAsOthers`.
