# On one core, a few goroutines in `Sample` halt an embedded node

Fixed. Found by a tester of the callers.

## How it showed

With four of them the node's loop stood still for 8.2 s, and another user got 115 of 3,600 votes.

## Cause

Before each packet the loop yielded up to 100 times to waiting callers, and each yield cost their time slices.

## Fix

A step stands back for 2 ms in all. After that, and while nobody waits, it keeps the lock for a batch of packets.

That alone left the other user 1,940 votes: a caller took the lock back for its whole time slice. So while the loop waits for the lock, new callers wait at a turnstile. All 3,600 votes now come. Only the tester's script shows the turnstile's part.

## Tests

`TestAStepStandsBackForBusyCallersOnlyBriefly`.

## Cost

Late in such a step a call can wait for 32 packets, where it waited for one.
