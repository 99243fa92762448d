# Streams that have ended keep the unused seats

Fixed. Found by the audit's trial `ways`. Its failure was first [put down to starved cores](../../fault-check.md#a-whole-run-at-74ba6885), wrongly: it repeated on idle ones.

## How it showed

A program without a name opened a new schedule each second, among 60 daemons. Its 20 polls shared 16.8 ± 1.3 pairs over the 1,288 of chance, and 9 peers of each 20 were marked `tooSoon`, for as long as it ran.

## Cause

Each nameless stream is a new user. A new user claims far more seats than it has taken, so that the draws rise early, and the claim and its share lasted for a tenure. Twenty users that had ended so drove the draws to their cap, and the unused seats were all kept for them. The one that lived had to borrow.

Two guesses were wrong: that results which the reader never took were counted as rest, and that a schedule began before the last one's hang-up was seen. The record showed the excess at every distance from 1 to 23 polls, and the marks.

## Fix

A nameless stream's user retires with it. Its claim shrinks to the seats that it has picked, so that the draws follow a series of streams. What is left of its share is open to any user that is short of a hand, and to no other.

A name's user does not retire with its stream, since the next carries on from it, but [by its silence](new-names-take-seats.md). A program that replaces a nameless stream after a minute is still [a jump in demand](../open/k79-dependent-after-a-jump.md), which has a few percent of its samples marked.

## What failed

The first version (c61f492e) retired users on a pressed node too, and a tester of the fix found two regressions there. A pressed user takes every unused seat that is in nobody's share. So a named neighbour took those that were drawn for the next stream, which had up to 67% marked. And a lone stream of 10 s left none for its successor, which had 9 to 12%. Keeping the whole claim mended only the first.

The second (105cc351) retired nobody while the node was pressed. Near the floor a node goes in and out of that state, and each time the draws followed too late: up to a quarter were marked. Switching sooner only moved that to a shallower loss.

## Test

`TestTheDrawsFollowShortStreamsWithoutAName`, whose ten cases all fail without the fix. `TestUsersThatRetireLeaveSeatsForTheNextAtAnyDepth` fails with both earlier versions. In `ways` no peer is marked any more, and 20 polls share 0.9 ± 1.1 pairs over chance.

## Cost

None found. Among 1,000 played peers, a new schedule of four polls of 20 each second takes 103 draws a second, where it took 300.
