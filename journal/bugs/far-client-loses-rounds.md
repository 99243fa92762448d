# A Go client whose daemon is over an interval away loses rounds

Open. Found by a tester of the clients. It came with the fix of [slow-reader-repeats](slow-reader-repeats.md), and b4fec10 does not have it.

## How it shows

A prompt reader of `WhenDue` looks 1 s ahead, and reaches its daemon over TCP through a proxy that adds a delay. It gets no error.

| Interval | Round trip | Rounds that it gets |
|---|---|---|
| 250 ms | 100 ms | 40 of 40 |
| 250 ms | 300 ms | 13 of 40 |
| 100 ms | 120 ms | 32 of 100 |
| 20 ms | 50 ms | 0 of 500 |

It gets all without the delay, or with the client or the daemon of b4fec10. `Stream` and `Polls` get one event for each round trip.

## Cause

A paced stream draws a round only once the client has asked for it. Each round trip so uses up some of the look-ahead, until every round is overdue when it arrives. `WhenDue` drops one that is overdue by an interval.

No fix was tried. The client could ask for as many rounds as it looks ahead.

## Test

`TestPromptReaderOfAFarDaemonLosesRounds`, as an expected failure.
