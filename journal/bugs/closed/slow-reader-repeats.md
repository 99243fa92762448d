# A slow reader of the Go client met the same peers too often

Fixed. Found by a tester of the clients. It broke the promise that 20 rounds in a row are as good as independent draws. It is what remained of [unseen rounds](../../unseen-rounds.md) behind a daemon.

## How it showed

A daemon joins 1,000 nodes. Readers ask it for rounds of 20, four a second, for 75 s. The figure is the number of different peers in 20 rounds that a reader saw in a row, as a share of what independent draws give. Chance moves it by 0.01 to 0.02.

| Reader | Takes | Before | Now |
|---|---|---|---|
| `Stream` | no time | 0.99 | 0.99 |
| `Stream` | 350, 500 or 800 ms a round | 0.90, 0.84, 0.82 | 0.99, 0.99, 1.00 |
| `Stream`, 1 s ahead | the same | 0.89, 0.86, 0.82 | 0.99, 1.00, 0.99 |
| `Polls` | the same | 0.92, 0.89, 0.90 | 0.99, 0.99, 0.99 |
| `Stream` | 2 s for every tenth | 0.90 | 0.99 |
| `Polls` | 2 s for every tenth | 0.93 | 1.01 |
| `Polls` | 1.5 s for every fifth | 0.92 | 1.00 |
| `StreamRounds` in a JSON pipe | 500 ms a round | 0.85 | 1.00 |

## Cause

A caller's rounds are independent only as they follow each other in its hand. The daemon dealt one at each interval, and the client dropped those that its reader had no time for. The daemon did the same for a reader that had left messages in its socket: it drew a round, and then dropped it.

## Fix

A stream waits for its reader before it takes the node's next event, so the node skips intervals and takes polls back as it does for a reader in its own process. The Go client asks for a paced pipe, and sends an empty frame when its loop has finished with a round or a result. For other readers the daemon goes by what is left in a Unix socket.

With only that, five sibling processes that each stalled for 2 s at every tenth result met 0.78. They had one user between them, since an open stream did not count as a caller that stays. And after a stall the daemon replaced each one's schedule, which then carried on from a sibling's. Now a user is not lent while its stream is open, and only a schedule that could hold over 256 votes is replaced. All five meet 1.01.

A daemon of an earlier release does not grant the pace, and the client then reads it as before, with the old figures.

## Test

`TestNoRoundsAreDealtInVainForASlowReaderOfTheGoClient`, `TestStalledReaderFindsOnlyWhatCanBeInTime`, `TestProcessesOfOneParentDoNotShareAUserWhileTheyStream`, `TestUsualScheduleOutlastsItsReadersStall`.

## Cost

One more write, and one more wake-up of the daemon, for each round of the Go client. A reader that keeps up now [asks once for a bunch](../../cost-without-the-protocol.md#asking-for-a-bunch). A [far client](far-client-loses-rounds.md) must ask ahead. Single votes are not paced, since each would take a round trip. With `EachVote`, the results of a reader that took 30 ms a vote met 1.00, and those of one that stalled for 2 s at every tenth or fourth poll met 0.98 and 0.97. That leaves out the polls of which it saw votes and then `ErrExpired`, which count as seen.
