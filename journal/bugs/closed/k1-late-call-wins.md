# A call that was given up undoes a later vote on the Unix socket

Fixed. Found by a second reader of [the revisions](../../revisions.md#a-second-reading).

## How it showed

A raw client gave up a change, and made another. Behind a proxy that delayed the hang-up by 0.5 ms, the first won in 29 of 30 tries. One fault record had 7 such votes.

## Cause

On the Unix socket a change could omit its revision, and the daemon then asked the kernel whether the caller was still there. A tunnel, or a child process that holds the descriptor, makes that answer wrong.

## Fix

Every change needs its revision, on every socket. The loop that tried to order changes by their hang-ups is gone.

The first fix did not look at the connection at all. A tester of the votes then had an application die while its daemon was paused: its last `SetReply` began a lease afterwards, in 10 of 10 tries. So a call whose caller is known to have left is still dropped, though no order rests on that.

## Tests

`TestNoLateChangeIsMadeOnTheUnixSocket` delivers each of the eight changes after a later one, over HTTP/1.1 and HTTP/2, with no hang-up. Without the fix those without a revision are made. `TestCallThatWasGivenUpChangesNothing` has the callers that have left.

## Cost

Raw clients on the Unix socket, and Go clients before 0.7.0, get `invalid_argument` until they send revisions. A script needs two calls for its first change.
