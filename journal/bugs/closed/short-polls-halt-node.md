# One client's short polls make the node refuse everyone

Fixed in be3fdbd. Found by a tester who put the known limits under stress.

## How it showed

240 callers made one poll after another with a timeout of 10 ms. The socket overflowed, and half of another client's rounds were refused.

## Cause

A poll that had timed out freed its places while its replies were still to come. So nothing tied sending to reading.

## Fix

A query that is given up, by a timeout or by cancelling, keeps its place for 331 ms from its start (`poll/abandoned.go`). Polls with a shorter timeout than that are refused while there are 2,048 such, which leaves the other places to polls that wait. In each step the sampler's packets also leave before those of polls, unless a whole batch of replies has gathered. The other client now gets every round.

## Tests

`TestPollsThatEndBeforeTheirRepliesCanComeAreBounded`, in which 129,600 queries left within a round trip without the fix.

## Cost

During such a storm other clients have only [a reserve](short-polls-lockout.md) for short polls. That holds for all polls if a client cancels about 25,000 queries a second. Samples are not touched.
