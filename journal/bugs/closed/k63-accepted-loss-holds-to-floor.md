# For a day after an accepted loss, nodes can't serve under the new floor

Fixed. The manual stated it as a limit.

## How it showed

A modelled node lost 40% of its network, and took a lower floor. It then served nothing in a loss of 22% of the rest.

## Cause

Under its floor a node goes by the largest size that it has seen, even beside a confirmation, since the timer may confirm a floor that is outgrown. That size took about a day to fade.

## Fix

A file that raises `shrunk-at` has a floor that censuses have counted. The node keeps that file's date, also across a restart, and no size that it last saw before then counts. No size is erased, so the next file can still undo a thief's.

A floor that is lowered by hand, without censuses, leaves the old size to fade.

## Test

`TestSecondLossIsBorneSoonAfterTheFirstIsAccepted`.

## Cost

Eight bytes in the saved memory, whose format no release has had yet. Its fixture was written afresh.
