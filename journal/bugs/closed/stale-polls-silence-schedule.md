# A schedule whose polls all went stale said nothing

Fixed. Found by a test of ours, whose rivals were at first [spaced out](../../changed-tests.md#shares-of-a-ration) without a trace. A second reader objected.

## How it showed

Twelve clients began to poll 200 peers each at one moment, on a node that takes 1 ms a packet. A schedule beside them had no event for 12.3 s. A voter renews its reply at each event, and a reply stands for 10 s.

## Cause

Each of the node's first four steps took about 3 s, until the ration held the clients back. So every poll of the schedule was admitted, and was stale when the step ended. Only refused polls counted toward the 3 s after which a schedule speaks up. Stale ones were dropped in silence, as if the reader had been slow.

## Fix

A poll that begins when its reader has already waited a second too long has an event whatever becomes of it. One loss alone stays a gap, as it must after a pause.

A tester found that the Go client dropped that refusal for being late, and was silent for 21 s where a reader of JSON was for 7. It now passes it on. The first version also waited for one poll to go stale, which took a step more if none was open.

## Test

`TestAScheduleWhosePollsAllGoStaleSaysSoBeforeItsReplyLapses`, `TestADaemonsWordThatAPollExpiredIsPassedOnHoweverLate`.

## Cost

Such a refusal can end a reader's streak. The silence still lasts for two of the node's steps, since the schedule is woken by them.
