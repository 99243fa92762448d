# A split draws a burst of challenges from every node

Open, and a sixth smaller. Found on real daemons: 5 to 7.5 s into a split in halves, a whole machine stalled for 2 s, and its nodes counted as slow. Each sent about 2,400 challenges in 10 s, for a usual 300.

## Causes

A stop takes about 180 settled tries there. A modelled node made 879 soundings, and half of them drew two repeats.

- **Its tries that rule out a deep cut grew old,** so it made [soundings to renew them](../../recent-evidence.md), at six times the usual rate. None can, in such a cut. **That is mended:** it makes none of those while its doubt rests on a run that lies under 60%.
- **The first doubt rests on 30 to 45 tries.** They can't tell a loss of 45% from one of 33%, which takes thousands, so the node makes eight times as many at once. And a sounding settles only after 4 s, so those of the last 4 s are in vain. That is left.

We did not look at what the saves and the logs of a stop cost.

## What was tried

One node among 3,000 modelled prefixes, on 40 seeds. Cells are its soundings; the median and the last stop, in seconds.

| Lost | Before | **No renewal in a deep cut** | Also four times as many, for eight | Or with no allowance for luck in the first run |
|---|---|---|---|---|
| 30% | 2,319; 14; 21.25 | The same | 2,261; 14.25; 21.25 | 2,165; 14; 20.5 |
| 35% | 2,088; 8.25; 12.5 | The same | 2,101; 9; 12.5 | 2,035; 8.5; 12.5 |
| 40% | 1,707; 7.25; 8.75 | 1,575; 7.25; 8.75 | 1,720; 7.75; 9.5 | 1,330; 7.25; 8.75 |
| 45% | 879; 6.5; 7.75 | 702; 6.5; 7.75 | 692; 7; 8.75 | 513; 6.75; 8.75 |
| 60% | 195; 5.75; 6.5 | 132; 5.75; 6.5 | 84; 5.75; 6.5 | 67; 5.75; 6.5 |

At 45% its challenges in 12 s fell from 2,162 to 1,820. The last column would make that 1,492, and is the best next step. It was not kept, since it stops some nodes a second later. None of these was run on real daemons.

`TestDeepCutDrawsNoSoundingsJustBeforeTheStop` tests the mend, and `TestSplitInHalvesDrawsMoreSoundingsThanItsStopNeeds` shows what is left.
