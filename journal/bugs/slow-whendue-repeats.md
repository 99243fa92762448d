# A slow reader of WhenDue meets the same peers too often

Open for a look-ahead of 2 s or more, and mended for a shorter one. Found while fixing [slow-reader-repeats](slow-reader-repeats.md). It breaks the promise that 20 rounds in a row are as good as independent draws.

## How it showed

Among 1,000 nodes, a loop over `WhenDue` with a look-ahead of 1 s took 350, 500 or 800 ms for each round. 20 of its rounds met 0.90, 0.85 and 0.82 as many peers as independent draws.

## Cause

`WhenDue` must read its source ahead, and drops the rounds that its reader is too late for. They counted as dealt, so the reader went through the view in fewer of the rounds that it saw.

## What was mended

`WhenDue` lists the rounds that it drops, in its stream's context, and the node takes them back before its next deal. The Go client sends the list with the frames of a paced pipe. On a simulated clock, for a loop that takes 510 ms:

| Look-ahead | Peers met in 20 rounds, where independent ones meet 332 |
|---|---|
| None | 330 to 332 |
| 1.5 s | 328 to 329 |
| 2 s | 326 |
| 3 s | 315 |

## What is left

A round can be taken back only once it has been missed. With a look-ahead of 3 s, thirteen are under way, and the six that a loop at half the pace will miss hold almost a third of the view. Handing a missed round over later was not built: its peers' connections may be closed by then, and a refusal would no longer withdraw it in time. A reader can avoid the bug with an interval that it keeps up with.

## Test

`TestSlowReaderOfWhenDueMeetsAsManyPeersAsIndependentRoundsDo`, `TestRoundsThatWhenDueDropsAreGivenBackToTheDaemonsNode`.
