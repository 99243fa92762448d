# Over eight hasty processes could shut out a voter that had just lost its replies

Fixed. It is what the fix of [reserves-used-up](reserves-used-up.md) left, and was found with it.

## How it showed

On a network of 24 daemons, ten processes polled with a timeout of 1 ms, each through a new client every time. Another polled four times a second with a timeout of 250 ms. If its last poll had under half of its replies, 14 of 32 were refused with `too_many_polls`. As a newcomer it had none refused.

## Cause

The node went by a caller's last poll, so that voter looked hasty too. The hasty share the reserves of eight, which went to whoever asked first, and so to whoever asked most.

## First attempt

The hasty who ask for least come first (`poll/abandoned.go`). Each must still leave half of the common allowance to newcomers, and now also as much as it has asked for in about the last second, granted or not. A large poll of theirs pays for 100 peers at once, and for the rest as the allowance fills, so that it can't take what the others have left. The bound on all of them together is the same.

Beside twelve such processes, a daemon refused 5 of 64 polls of a voter that got no replies, and now none.

## What that left

A tester of the fix ran 300 processes that each polled hastily, but less often than the voter. They then come first, and the daemon refused 88 of the voter's 320 polls, where it had refused 13 before the fix. The fix was kept, since nine processes were enough for the old bug. No order can favour the voter: by all that the node sees it is the most demanding of many hasty callers. The voter gets `too_many_polls`, and no wrong answer.

## Now

Nobody is ranked, and each process has [an even share](../../even-shares.md). Beside 150 hasty processes, however quick, that voter has no poll refused. Beside 300, a share holds only one poll of 20, so a voter that got no replies had every second poll refused, though that crowd holds only 4,000 of the 6,144 places. While some of those are free, a client may now hold eight shares, and it has none refused. A crowd that does use them all still holds it to one share.

## Tests

`TestACrowdThatGivesUpItsPollsLeavesAVoterItsShare`, and `TestHundredsOfSuchProcessesLeaveAVoterItsShortPolls`, which failed without the last change.
