# A pause while Polls opens costs its reader all single votes

Open. Found by a tester of the core and the clients. It came with the Go client's check for stale polls, and b4fec10 does not have it. It breaks the promise that with `EachVote` each vote comes as it arrives.

## How it showed

1. Start 22 daemons with round trips of 40 ms, each with a reply.
2. Stop one with SIGSTOP, call `Client.Polls` on it with `EachVote` and the default timeout, and let it go on after 1.25 or 1.35 s.
3. Read promptly, and count from 5 s to 32 s.

Both runs had 108 results with 2,160 votes, and no single vote. All 2,160 came singly at b4fec10, and if the pause began just after the stream had opened.

## Cause

`started` in client/schedule.go dates each poll from when the client asked for the stream, so every poll seems older by the pause. `deliver` leaves out the single votes of a poll that seems within half a second of going stale. Only a stale event has the stream opened again, so this lasts as long as polls end quickly. It is the mistake of [stream-opened-late](stream-opened-late.md).

## Test

`TestPollsThatOpenLateGiveNoSingleVotes` shows it.
