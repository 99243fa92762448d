# A hostile reading of the new gate, standby and sectors

A model reader that wrote none of them looked for wrong answers in what is new since b3da1c1, and checked the restated time to notice a cut.
Unless it says otherwise, a figure is from one real core in the modelled network of `core/siege_test.go`: 2,000 prefixes, a tenth of them hostile and a step faster.

## Standby had two wrong answers

**A stale floor became a biased sample, with no cut.** Peers on standby were passed over down to the requirement, and the backstop of two thirds only holds attackers to a *mean* of 15%.
With half of the honest peers on standby, they got 14.7% under a floor of 1,400 and 15.2% under 1,333. At b3da1c1 they get 10%. A node now owes at least four fifths of the live prefixes that it counts, and they get 12.8%, give or take 0.2.
The price is that a floor set too low no longer spares more than a fifth of the network from being sampled.

**Speed bought the first rounds.** An answered try enters the account at once, and a silent one 4 s later. A whole proof is drawn in that time.

| Dead in the memory, with every honest peer on standby | None | 23% | Half |
|---|---|---|---|
| Hostile in the first second, and the first five (150 starts) | 14.5%, 13.6% | 17.9%, 15.4% | 23.8%, 19.8% |

A first view now seats everyone, which makes the last figure 10.4%. It costs a restarted voter the votes of those peers for one tenure.
Without standby, speed buys nothing: 10.0% of the first five seconds when honest peers are up to 2 s slower, and 10.7% at 3 s.

**Open: the flag Votes is free, and can tip a network that is near the threshold.** A node without an application is on standby for this much of an hour:

| Honest prefixes that vote | 25% | 30% | 35% |
|---|---|---|---|
| Attackers do not claim to vote | 0% | 0% | 1% |
| They do | 1% | 20% | 87% |

That lifts their share from 10% to the 12.5% that the floor allows. It breaks no promise and withdraws nobody, but something free has moved a share. Any threshold has such a band.

## The restated time to notice a cut

### The times

The reader's own model of draws drove the real meter, with the rests of 750 ms that the gate's rig leaves out. Seconds to refuse, the median and the slowest of 50,000:

| Live, in floors | 0.70 | 0.75 | 0.87 |
|---|---|---|---|
| 95% of the memory answered before the cut | | 10.5, 18 | 15.8, 37.5 |
| Five sixths did | 10.5, 19.5 | 12, 23.3 | 20.3, 48.8 |
| A fifth did (2,000 runs) | | 34, 64 | 57, 158 |
| 95%, at 5 draws a second (2,000 runs) | | 21, 45 | 42, 154 |

So 20 s under 0.75 and 40 s under 0.87 hold at the usual draws, in a sound memory. With a sixth of it dead, under one node in 1,000 is late. The lab's judge now allows those two times and no more.

### The promise

The time is not what matters, but what attackers gain meanwhile. The allowance of 48 answers is renewed with each spell of serving, so the worst case is a cut at each start, healed at each refusal.
Each row is 40 to 100 windows of 5 minutes. The unluckiest of 50,000 is taken as 5.4 standard deviations out, which gives the known 2.3 points at the floor. The limit is the judge's, for so many seconds of samples.

| Between cuts, and in them, in floors | Mean at b3da1c1 | Mean now | Seconds served | Unluckiest | Limit |
|---|---|---|---|---|---|
| 1.25, 0.75 | 10.8% | 11.4% | 172 | 13.1% | 16.2% |
| 1.25, 0.87 | 10.8% | 11.6% | 212 | 13.3% | 15.7% |
| 1.25, 0.97 | | 12.3% | 278 | 14.4% | 15.3% |
| 1.03, only attackers | 12.1% | 13.3% | 65 | 16.2% | 18.8% |
| 1.03, 0.87 | 12.6% | 12.6% | 126 | 15.5% | 16.9% |
| 1.25, 0.97, a third on standby | | 12.6% | 278 | 15.2% | 15.3% |
| 1.25, 0.87, at 5 draws a second | 10.9% | 13.0% | 278 | **17.8%** | 15.3% |
| 1.25, 0.75, a memory four fifths dead | 11.5% | 13.9% | 203 | **18.6%** | 15.8% |

Cuts that wait 31 s, to outlast the gate's wariness, gain less. **The promise holds at the usual draws in a sound memory,** though three rows need the allowance for windows with few samples.

**It did not hold in the last two rows.** The manual already says that the promises assume 20 draws. The last row was a real loss against b3da1c1.
Neither release is safe there: such a memory yields 7 draws a second, and held at 1.03 floors with no cut its unluckiest node gets 16%, by luck alone.
Lists are audited, so it takes a loss of most of the network and a lowered floor, and lasts until the draws have forgotten the dead.
Letting a node try up to 120 prefixes a second there brought the mean only to 13.4%, and was not kept.

Since d8da7a1 a node stops at a shortfall of 12 after a short spell. Taken again on 20 windows each, the last row is 11.4% in 117 s, and inside its limit. The row before is 12.1% in 260 s, and its unluckiest node still passes the limit.
Three rows at the usual draws were taken again too, and are no worse. Luck alone still breaks the promise near the floor in a memory that is mostly dead.

That has a price there. With four fifths dead and an eighth of the rest lost, 10 of 20 nodes refused at some time in the second or third minute after a short spell, against 2 of 20 after a long one. With half dead, or with no eighth lost, none did.

## Read, and nothing found

| Part | Why it holds |
|---|---|
| The disk, taken whole | It only fills the memory. The proof counts answers to uniform draws, so a poisoned disk costs time. |
| Sectors | Attackers who crowd into a sector can hide it from a newcomer, and the floor bounds what that gains. With all of them in one sector of `prefixes-3000.toml` (seed 4421, 100 s), a cold start took as long, 22.2 s against 22.0. But it received 19,600 packets against 12,300, since more lists are pulled and the flood follows those. |
| Signed files | Only the publishers in force are asked, also for the files on disk. Stolen old keys still win a node that has yet to take their replacement, as before. |
| The driver, polls and the API's rooms | Every way out checks expiry, single votes included. Each new table has a bound. This was read, and not run under the race detector. |
