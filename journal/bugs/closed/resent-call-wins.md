# Over TCP from another host, a call that was given up can arrive after a later one

Fixed in e5ee90b4. Found by a tester of the clients. It is what [abandoned-call-wins](abandoned-call-wins.md) left.

## How it showed

A Go client was 10 ms from its daemon, and the link lost all packets for a second. `SetReply` of red timed out, and one of blue then succeeded. The node signed red until the next call, in 12 trials of 12.

## Cause

After an orderly close, the kernel goes on sending what the network has lost. So red came after blue, and the hang-up followed it a round trip later, when the daemon had already looked for one.

## First attempt

The Go client resets its TCP connections, which discards what is unsent. The node then signed blue in 6 trials of 6. The manual tells other clients to do the same. The default Unix socket never had the bug.

For other clients, the daemon now waits for the hang-up (`server/change.go`). It does so if another connection made the last change to the same subject, and [no other change passes it meanwhile](waiting-call-wins.md). It acknowledges the call at once, waits twice the connection's shortest round trip and 1 ms, and then asks the kernel whether the caller is still there.

A Python client that closes in the usual way called `SetMinPrefixes` as above, on kept and on new connections:

| Round trip | The call that was given up won, of 24 | Now |
|---|---|---|
| 2 ms | 19 | 1 |
| 10 ms | 15 | 0 |
| 80 ms | 8 | 0 |

The link was a Python program on a busy machine, which probably held up that one hang-up.

## What that left

A client that closes in the usual way, if its hang-up is lost too or takes longer than that wait. Its `SetQuery` does not wait at all, since it would miss its poll, whose result says what was asked. And any client, if its request is held up on the way for longer than its next call takes, or if its reset is lost while the daemon is paused.

The daemon gets the same bytes from such a caller as from a live one that is slow, which must be served. These would tell them apart, and were not built:

- Sequence numbers, which only new clients would send.
- Refusing a change on a connection that is older than the last change. That fails programs which keep several connections, as the manual allows.
- Sending something first, and waiting for an acknowledgement or a reset. Pipes have no message for that, and each change would cost a round trip.

A second reader, who ran nothing, agrees for a request that is held up.

## Fix

Each change [names a revision](../../revisions.md), and the wait is gone.

## Tests

`TestACallThatOutlivesItsHangUpUndoesNoLaterOne` holds a call up and loses its hang-up. `TestAChangeOverTCPNeedsTheRevisionAndIsToldIt` is for clients other than ours.
