# A caller that came back could be dealt a seat that had ended

Fixed. It came with early seats, in 0.9.1. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), and not tried on daemons.

## How it showed

`TestNothingStaysWedgedAfterChaos` was dealt a peer with no address and no key, on one seed of 14. The same path deals a peer whose proof has expired.

## Cause

A caller has a set of the slots whose seats its users own. Each user takes a slot out when that seat ends. A user was forgotten after 26.5 s without a round, since no seat that it has been dealt lasts longer.

But a late seat of a first view can become a user's after its last round (`backdate`), and so outlast it. That slot then stayed in the set for good. A caller that ran out of seats, or whose node was pressed, was dealt whatever the slot held, even while it had no seat.

So it took a named caller whose last round fell in the first seconds of a start, and which came back over 26.5 s later.

## Fix

A user is forgotten only once it owns no seat. A second reader looked for other ways in which the set could hold an empty slot, and found none.

## Test

`TestCallerThatReturnsIsDealtNoSeatThatHasEnded` failed before the fix.
