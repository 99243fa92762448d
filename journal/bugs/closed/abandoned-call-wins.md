# A call that was given up undid a later, confirmed one

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

The daemon was paused. A `SetReply` of red timed out and hung up, and one of blue then succeeded. The node signed red in 4 of 4 trials. `set-serving` did the same.

## Cause

Both calls waited in the kernel, and the daemon ran them in any order. A call's context learns of a hang-up only when another goroutine has read it.

## Fix

`server/change.go`. Calls that change one subject take turns, and each asks the kernel in its turn whether its caller is still there. A caller hangs up before its next call, so the earlier one is either applied first or seen to be given up. The subjects are the reply, the queries with the streams' names, the two switches, and the settings.

Over HTTP/2 a call is given up by a frame, on a connection that stays open. So the call first waits until all bytes that have arrived have been acted on. It waits outside the turn, and again if another change has come between. A reload keeps the turn until it ends, whoever waits for it. A `TakeQueries` that was given up is dropped too. The node now signs blue in 4 of 4.

## Test

`TestCallThatWasGivenUpChangesNothing` gives up six methods by HTTP/1.1, HTTP/2 and pipes where they have one, on a Unix socket and TCP. `TestReloadThatIsGivenUpEndsBeforeALaterFloor`.

## Cost

A system call for each change and each `TakeQueries`, and one more over HTTP/2; not timed. TCP does not tell a half-close from a close, so such a call is refused with `canceled`. A reload by the API that hangs on a file holds up `SetMinPrefixes`, `Publish` and `ResetReach`.

## What failed, or was not built

The server can order only what it can see. A caller that stops waiting but neither hangs up nor resets has two calls under way, in no order. So has one whose hang-up a proxy or a network delays beyond its next call ([resent-call-wins](resent-call-wins.md)). Outside Linux the kernel is not asked. Sequence numbers would end all three, but only for clients that send them, and were not built.
