# A slow reader of WhenDue met the same peers too often

Fixed. Found while fixing [slow-reader-repeats](slow-reader-repeats.md). It broke the promise that 20 rounds in a row are as good as independent draws.

## How it showed

Among 1,000 nodes, a loop over `WhenDue` with a look-ahead of 1 s took 350, 500 or 800 ms for each round. 20 of its rounds met 0.90, 0.85 and 0.82 as many peers as independent draws.

## Cause

`WhenDue` must read its source ahead, and drops the rounds that its reader is too late for. They counted as dealt, so the reader went through the view in fewer of the rounds that it saw. And the rounds under way behind a missed one were dealt as if that would be seen, so each miss brings them a round too soon after their peers' last.

## Fix

- `WhenDue` lists the rounds that it drops, in its stream's context, and the node takes them back before its next deal. The Go client sends the list with the frames of a paced pipe. A round is named by two IDs, since one was another recent round's too often.
- `WhenDue` also drops a round that is over 60 samples ahead of its place in the order of dealing (`due_places.go`). That goes by counts alone, never by peers.
- A round with later ones under way gets its old turns back exactly (`view.TakeBack`).

On a simulated clock among 1,000 nodes, for 1,200 rounds, with the first alone and with all three:

| Look-ahead | Reader takes | Meets, before | Now | Rounds a second, before | Now |
|---|---|---|---|---|---|
| 1 s | 350 ms | 1.00 | 1.00 | 2.85 | 2.85 |
| 1 s | 1.3 s for every seventh | 0.98 | 1.00 | 2.54 | 2.15 |
| 2 s | 2 s for every tenth | 0.95 | 1.00 | 2.35 | 2.00 |
| 3 s | 350 ms | 0.98 | 1.00 | 2.84 | 1.84 |
| 3 s | 510 ms | 0.95 | 0.99 | 1.95 | 1.33 |
| 3 s | 1.5 s for every fifth | 0.99 | 1.00 | 2.00 | 1.05 |
| 3 s | 2.5 s for every 15th | 0.91 | 1.00 | 2.50 | 2.07 |

Of 37 such readers the worst met 0.980 among 1,000 nodes, and 0.983 among 400.

Among 750 nodes three still met 0.97, since a round was picked at random among the rested seats, and those taken back did not come first. From 100 prefixes on a round now [goes by the line](mixed-sizes-repeat-nodes.md). Seven readers among 90, 150, 300 and 750 nodes then met 0.987 at worst.

## What failed

Dealing first the seats that are soon to end, or those dealt least, left the reader of 510 ms at 0.95. Leaving intervals out in proportion to the misses mended steady readers, but left those that stall at 0.94: see the commit "Leave intervals out for a reader of WhenDue that keeps missing rounds". Handing a missed round over later was not built, since its peers may have expired by then.

## Test

`TestSlowReaderOfWhenDueMeetsAsManyPeersAsIndependentRoundsDo`, `TestWhatAStallOrARefusalCostsAReaderOfWhenDue`, `TestRoundsThatWhenDueDropsAreGivenBackToTheDaemonsNode`.

## Cost

A reader that misses four usual rounds or more also loses those under way, so a stall can cost it a look-ahead more. One that is always slow gets up to half as many rounds. With a daemon of an earlier release, which takes nothing back, it pays that for no gain. Each dealing history takes 7 KB, not 3.4.
