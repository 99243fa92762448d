# One client's polls made the daemon refuse all of another's

Fixed in b590f40 and 83bc327. Found by a tester of the API and its clients.

## How it showed

Beside nine calls of `Poll` for 910 peers, 40 of another process's 40 polls were refused. Beside one stream of such polls, 12 of 40.

## Cause

The node has 8,192 places for peers, and the server's shares counted calls.

## Fix

A room counts the peers of each process's open polls, of calls and of streams, and a process may have 7,168. Beyond that a call is refused, and a stream's next poll waits. None of the 40 is refused in either case.

## Test

`TestLargePollsOfOneProcessLeavePeersForOthers`, `TestStreamsOfPollsCountTowardTheirProcessesShare`.

## Cost

One process alone has an eighth fewer places. A stream over the share has gaps in place of refusals. Its poll counts until its result's turn or its timeout, which can be longer than the node counts it. A timer for each poll of a stream; not timed.

## What failed, or was not built

Two greedy processes together can still take all places. So can the program that embeds the server, whose own polls it does not see.
