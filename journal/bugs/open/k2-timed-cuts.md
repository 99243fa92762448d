# Timed cuts pass 15% in windows with few samples

A limit of any random sampler, which a tester showed on real daemons. The threat model states it.

## How it showed

Daemons started with 83% of the prefixes in reach, and had 72% from their first round on. They served for about 8 s. 10 and 19 of 150 had over 15% in those few hundred samples. No window that was half full passed 13.2%.

## Cause

A node may start just over its floor, where attackers have 12%. A short spell deals little more than one view, whose share strays by about 1.6 points.

## What is left

No fix can be whole. Whoever cuts decides how few samples a window has, the node can't tell who is hostile, and any random stream passes 15% in some short stretch. [More tries in a suspected cut](k21-late-notice.md) end a spell sooner, but leave it as few samples.

A node could start only well over its floor. These modelled starts show what that would gain, 600 of each:

| In reach at the start | Then | Samples | Mean share | Over 15% |
|---|---|---|---|---|
| 83% | 72% | 761 | 12.3% | 23 |
| 88% | 72% | 797 | 11.9% | 12 |
| All | 72% | 830 | 10.8% | 5 |
| 83% | No cut; the client stops after 5 s | 400 | 12.1% | 23 |
| All | The same | 400 | 10.1% | 1 |

So a node that required the whole network would still pass the bound, and so does one that is never cut. A margin that still bears the loss of an eighth only halves the cases, and keeps nodes from serving in networks that meet their floor. It was not built. Nor does a longer wait before the start help, since whoever cuts can wait too.

## A second reading

A reader who had not written this tried to refute it, and could not. The case still showed on real daemons: 15 of 150, at worst 17.0% of 400 samples, with a mean of 12.2%.

The best that any sampler can do against attackers who pick their prefixes at random is to repeat no prefix. These are its exact chances of passing 15% in one window:

| In reach, of 2,000 | 20 samples | 400 | 800 |
|---|---|---|---|
| 83% | 21% | 1.6% | 0.013% |
| All | 13% | 0.013% | Under one in a billion |

So even that sampler would show the bug on one of 150 daemons in nine runs of ten. A node could wait until it had a stock for a long spell, and deal it through the cut. But the window that ends 5 s into that spell has 400 samples however long the node has waited, and the stock's peers would be out of reach.

## Since draws follow need

At b8c71f67 the case shows on more daemons: 43 of 150, at worst 18.6% of 420 samples, with a mean of 13.1%. One more run of each release, of 150 daemons for 70 s, tells why:

| | Median spell | Its first 2 s | From 8 to 10 s | Mean | Whole spells over 15% |
|---|---|---|---|---|---|
| dc743fb | 7 s | 11.9% | 12.6% | 12.2% | 9 |
| b8c71f67 | 12 s | 12.0% | 13.5% | 13.0% | 10 |

A node now [tries to serve under its floor](../../draws-by-need.md) before it stops. So the end of a spell is a sample of what the cut has left, of which attackers hold 13.9%, and the tester's windows may hold only its last 400 samples. Whole spells pass 15% about as often as before.

## Since the gate judges only its draws

A node whose whole spell shows under 75.5% now stops at its floor, and must prove the lower reach. In one run 7 of 150 daemons showed the case, at worst 17.0% of 400 samples, with a mean of 12.3%. In the model, with every window that holds the start or the end of a spell, 20 of 150 did.

Whoever waits some 10 s longer before the cut still gets a pressed spell, whose last samples have a mean of 13.9%.

Cuts at every start gain little, although the ban of 5 minutes is gone. We cut modelled nodes for 20 minutes from 17, 22 and 24.5% lost to 28, 34, 45 and 90%, at 0, 10 and 40 s after each start. Attackers were due at most 13.5%, and at most 0.8 points more than without the cuts. In one of those 36 cases a window passed 15%: the node served for 9% of the time, and drew 16.2%.

## Draws that repeat no prefix

We built two kinds, and cut 450 modelled starts among 2,000 prefixes from 83% to 72%.

| Draws | Over 15% in some window of 400 samples or more | In the first 400 |
|---|---|---|
| Independent | 50 | 15 |
| No prefix is tried twice in a pass over the memory (877047cc) | 46 | 10 |
| Independent, but no prefix gets a second seat (5d8b1255) | 51 | 15 |

A spell sees only a quarter of the prefixes, so either can take no more than that off the variance, and among 12,000 only 4%. The first also spoils the count: the dead that were tried are forgotten, so what is left of a pass has more than their share. At 25% of 12,000 lost, its nodes served 64% of the time, for 100%. Neither was kept.

## Test

`TestShortSpellsOfServingAreFairButForChance` holds 80 such spells to 13% together, and each to what chance allows. `TestCutsAtEveryStartUnderTheFloorGainAttackersLittle` repeats the cuts.
