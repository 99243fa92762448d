# Callers on one connection were overtaken for good

Fixed. Found by a tester of the clients, with grpc-go. It is a gap in [an earlier fix](k40-far-caller-overtaken.md).

## How it showed

Two goroutines on one channel, 120 ms from the daemon, made no change in 40 s beside a near caller.

## Cause

A connection remembered only its last refusal. Each goroutine's replaced the other's, so neither was ever seen to retry, and neither got to keep the turn.

## Fix

A connection keeps its refusal until that is retried, or for 2 s. So its callers are served one after another.

## Tests

`TestFarCallersThatShareAConnectionGetTheirChangesIn` draws 20 sets of two to seven callers.

## Cost

A caller that does not retry delays the others of its connection by up to 2 s, if a near caller keeps overtaking them.
