# A caller that stands still keeps only the quickest votes

Fixed in 36c053f. Found by a tester of the polls.

## How it showed

A node was stopped for 1 s during a poll whose replies all reached its socket within 200 ms. It reported 1 to 3 votes of 20, all from the quickest tenth of the peers.

## Cause

A reply was judged by when it was *read*.

## Fix

That comparison is gone, with the 31 ms that the driver allowed for it. A poll ends when the loop gives it up, which is after reading what waits. If the loop finds a poll long overdue while more packets wait, it reads those first. A result that is then over a second past its timeout is refused with `ErrExpired`. The same pause now gives 20 votes of 20.

## Tests

`TestAReplyThatWaitedWhileTheCallerStoodStillCounts` and `TestAPollGivesAllItsVotesOrNoneAfterAPause`. Both failed before.

`TestALateReplyDoesNotCountThoughTheTimerIsLaterStill` asserted the bug: to the core, a late reply with a later timer *is* a pause. `TestAReplyAfterTheTimeoutChangesNothing` replaces it.

## Cost

After a pause, a vote that came up to a second after the timeout may count. It is still the peer's signed reply to this query.

## Not chosen

The kernel's time of arrival, which a custom `Transport` and other systems lack. Or refusing every poll that is given up late, which would cost a busy host each poll that has a dead peer.
