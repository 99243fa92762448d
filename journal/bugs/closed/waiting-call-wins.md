# A call that waited for its hang-up could undo a later one

Fixed; no release had it. [Revisions](../../revisions.md) have since replaced the wait and its tests. Found by a tester of the fix of [resent-call-wins](resent-call-wins.md), which caused the first case and missed the second.

## How it showed

Over TCP, with a real daemon:

1. A call arrived, and began to wait for a hang-up. Its caller gave up, and made a later call on another connection, which was confirmed. The hang-up was lost, so the first call then took effect.
2. Over HTTP/2 a resent call did not wait at all.

Each undid the later call in 12 trials of 12.

## Cause

The wait was outside the subject's turn, so a later call could pass it. And a call waited only if the other change came after the daemon's last write on its connection. HTTP/2 writes settings and acknowledgements of its own, which say nothing of when the call was made.

## Fix

The wait is inside the turn, and the time of the last write is gone (`server/change.go`). A call waits whenever another connection made the last change. Both cases then showed in none of 12 trials.

## Tests

`TestNoChangePassesOneThatWaitsForItsHangUp` and `TestAResentCallWaitsThoughItsConnectionWasWrittenTo`.

## Cost

Other changes of that subject queue behind a far caller's wait, for two of its round trips and a second at most. The waits of several far callers run from their calls' arrival, so they don't add up.
