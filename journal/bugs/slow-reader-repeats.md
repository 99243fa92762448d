# A slow reader of the Go client meets the same peers too often

Open. Found by a tester of the clients. It breaks the promise that 20 rounds in a row are as good as independent draws. It is what remains of [unseen rounds](../unseen-rounds.md) behind a daemon.

## How it showed

A daemon joins 1,000 nodes. Readers ask its Go client for rounds of 20, four a second, and take 500 ms for each. The figure is the number of different peers in 20 rounds that a reader saw in a row, as a share of what independent draws give.

| Reader | First run | Second run | A prompt reader |
|---|---|---|---|
| `Stream` | 0.86 | 0.85 | 0.99 |
| `Polls` | 0.87 | 0.90 | 0.99 |
| `Sample`, every 500 ms | 0.99 | 0.99 | |

The first run used the client that drops stale results, and the second the one before it. The client of b4fec10 gave 0.86 for `Stream` and 0.91 for `Polls`. At 350 ms for a round, dropping stale results took `Polls` from 0.97 to 0.92.

## Cause

A caller's rounds are independent only as they follow each other in its hand. The daemon deals one at each interval, and counts it as seen once it is sent. The client drops those that its reader has no time for, and the API has no way to give them back. A reader can avoid it with an interval that it keeps up with, or with `Sample` and `Poll`.
