# A loss that just fills a thin link can stop a node over its floor

Open, and on the safe side. Found by [rerolling the seeded tests](../../rerolls.md), in the core's model. It is what [an earlier fix](../closed/soundings-fill-thin-link.md) left.

## How it shows

A node among 1,000 prefixes loses 16% of them for two minutes, behind a policer.

| Packets a second | Dead prefixes in its memory | Of 300, refused | For |
|---|---|---|---|
| 37 | None | 9 | Up to 67 s |
| 40 | None | 1 | 30 s |
| 45 | None | None | |
| 150 | 1,000 | 11 for over 5 s, of which 2 lost their proof | Up to 43 s |

In 0.9.2 the first case had 9 of 300 too. Over 4,500 seeds the last has 3.8%, and had 3.0% in 0.9.2. That is two standard errors, and one on the last 3,000 alone, so a slight rise is not ruled out.

Such a node serves again within a minute of the loss's end.

## Causes

- The repeats to the lost fill the link, so live prefixes miss their tries and the count sinks. A lower count calls for more draws, from 23 to 31 a second, which sink it further. Under the floor the node is pressed, can't make those draws, and stops.
- With half of the memory dead it takes about 300 tries to rule out a deep cut, and they must come within 17 s. Once soundings have been called off, the node makes about 30 a second, and the full link drops some.

## Why it stays

The node can't tell what its link drops from what is lost. Fewer draws would thin its margin if the count were right, and a longer wait would let it serve in a deep cut. No fix was tried.

## Test

`TestLossThatJustFillsAThinLinkCanStopANodeOverItsFloor` is expected to fail. `TestThinLinkTellsABearableLossFromACut` bounds how often.
