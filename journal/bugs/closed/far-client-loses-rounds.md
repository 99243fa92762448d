# A Go client whose daemon is over an interval away lost rounds

Fixed; no release had it. Found by a tester of the clients, in the fix of [slow-reader-repeats](slow-reader-repeats.md).

## How it showed

A prompt reader reached its daemon over TCP, through a proxy that added a delay. It got no error. `WhenDue` and `Stream` looked 1 s ahead.

| Reader | Interval | Round trip | Got before | Now |
|---|---|---|---|---|
| `WhenDue` | 250 ms | 300 ms | 14 of 40 | 40 |
| `WhenDue` | 100 ms | 120 ms | 31 of 100 | 100 |
| `WhenDue` | 20 ms | 50 ms | 0 of 500 | 500 |
| `Stream` | 20 ms | 50 ms | 192 of 500 | 500 |
| `Polls` | 250 ms | 300 ms | 33 of 40 | 40 |

## Cause

A paced stream drew a round only once the client had asked for it, so it gave one for each round trip. That used up the look-ahead, until every round was overdue when it arrived. `WhenDue` drops one that is overdue by an interval.

## Fix

The client times the upgrade of its pipe. While its reader keeps up, it asks for as many events as fall due in a round trip (`client/pace.go`). A reader that is late for the next event gets one at a time again, and the rounds that it misses are given back. So does any reader whose round trip is under an eighth of the interval. The client measures again, on a pipe of its own, when events come late, and every 10 s while the daemon is far.

A round's time on its way no longer makes it overdue, or `WhenDue` without look-ahead would still drop them all. With a round trip of 50 ms and an interval of 20 ms it now gets 500 of 500.

Asking for the whole look-ahead was not built. It would not help `Polls`, and would draw in vain for a slow reader beside its daemon.

## Tests

`TestPromptReaderOfAFarDaemonLosesNoRound`, `TestFarReadersThatDoNotLookAheadKeepUp` and `TestFarReaderThatStallsGivesBackWhatWasOnItsWay` fail without the fix. `client/pace_test.go` has the rules.

## Cost

A far daemon learns late that a reader has stalled, and starts up to four more of the usual polls at a round trip of 300 ms. Their results can go stale unseen, and are not taken back. A round trip that grows takes two measurements, a second apart, and rounds can be lost meanwhile. So can those of a first round trip through a tunnel that ends in a Unix socket, without look-ahead.
