# Over TCP from another host, a call that was given up can arrive after a later one

Open for clients other than the Go client. Found by a tester of the clients. It is what [abandoned-call-wins](abandoned-call-wins.md) left.

## How it showed

A Go client was 10 ms from its daemon, and the link lost all packets for a second. `SetReply` of red timed out, and one of blue then succeeded. The node signed red until the next call, in 12 trials of 12.

## Cause

After an orderly close, the kernel goes on sending what the network has lost. So red came after blue, and the hang-up followed it a round trip later, when the daemon had already looked for one.

## What is mended

The Go client resets its TCP connections, which discards what is unsent. The node then signed blue in 6 trials of 6. The manual tells other clients to do the same. The default Unix socket never had the bug.

## What is left

A client that closes in the usual way. And any client, if its request is held up on the way for longer than its next call takes, or if its reset is lost while the daemon is paused.

The daemon gets the same bytes from such a caller as from a live one that is slow, which must be served. These would tell them apart, and were not built:

- Sequence numbers, which only new clients would send.
- Refusing a change on a connection that is older than the last change. That fails programs which keep several connections, as the manual allows.
- Sending something first, and waiting for an acknowledgement or a reset. Pipes have no message for that, and each change would cost a round trip.

A second reader, who ran nothing, agrees for a request that is held up. For plain loss a part could be mended: only a change on a connection that has been silent since before the last change need wait a round trip for its hang-up.

## Tests

`TestACallThatIsGivenUpOverTCPIsReset` for the Go client. `TestACallThatOutlivesItsHangUpOverTCPUndoesALaterOne` shows what is left.

## Cost

None.
