# Freezes that no clock shows: slow links, and slack

It follows [peers' clocks](peers-clocks.md). One wrong answer was found and ended. [The older one](bugs/open/frozen-machine-serves-stale.md) stayed, after a built attempt. [A later one](ages.md) has ended its short freezes.

## Problem

A freeze of 1 s that no step of the date follows is never seen. [A record](record-of-0.9.md#a-short-freeze-before-a-long-step) had 641 of 36,020 peers pass the documented check at up to 31.0 s. The plain cure is slack: add to every stated age the longest freeze that can go unseen, which we took to be 2.25 s.

## That was no bound

So we first measured it, in the model: 300 prefixes, right dates, four seeds a cell. Its own round trips are 250 to 750 ms.

| Added to the round trip | The least freeze that all four saw, in 0.9.1 |
|---|---|
| Nothing | 2.5 s |
| 0.5 s | 3 s |
| 1 s | 4 s |
| 1.5 and 2.5 s | **None, not even 45 s.** Stale peers for 26 s |

Only the draws of the last 1.75 s could begin a check, and on such a link none of those has an answer yet. **Now those of the last 7 s can.** A long freeze then gives stale peers for 1.75, 3, 4.5 and 7.5 s, with 0, 0.5, 1.5 and 2.5 s added (`TestASlowLinkHidesNoLongFreeze`). A tester froze real daemons for 20 s, at draft 14: at most 1.7 s at seven near ones, and 4.6 s at eight with round trips of 1.8 s. Lying clocks cost no more challenges than before where dates are right, and one or two a second more where they are not.

A peer reads its clock somewhere between the challenge and the answer. So what can hide is still about 2.25 s **and the round trip**.

### A keener rule, which was taken back

A freeze raises a peer's lead by the challenge's time and by the answer's alike, and a delay that comes or goes raises only one. draft 14 went by that, and saw every freeze of 1.75 s on all those links. But a delay that moves from the way back to the way out raises both, and a starved host has such delays. It would stop for 11 s (`TestADelayThatComesGoesOrChangesSidesIsNoFreeze`). So draft 26 took that half back.

Our evidence from daemons for that was wrong. Beside twelve busy loops, those of `bench/cmd/steady` voided their proofs with no freeze, and we blamed the new rule. But they did so under the rule of 0.9.1 too. The bench's peers state the time of their last tick, which after a stall lies before the challenge was sent. With the true time, one run of 100 s began no check. The bench was left as it is, since it is for idle machines.

Not built: credit the shortest round trip of the last 28 s, which every witness had at both readings. That is sound, and would take a steady link's delay out of the bound.

## Slack

The 30 s are all spent: 5.5 of notice, 21 of tenure, 3 of look-ahead, and 0.5 for a late reader. So 2.25 s must come out of one of those.

| From | Cost |
|---|---|
| Look-ahead | Programs that name over 0.75 s break. So do released Go clients, which draw 3 s ahead and ask again if a sample has under 2.75 s left. A poll's result would have 0.3 s to arrive, not 1 |
| Notice | 3.25 s, of which a draw may be 1 s late. That is too short for the last of four tries, so lossy and slow honest hosts lose seats to attackers. On paper only |
| Every tenure, as 18.75 s | A hand is 420 seats, so 22.4 draws a second. Ten more draws cost a vote 15 to 17% more CPU, so this is **about 4%**, and every figure of the gate and the contests would have to be found again |
| **A seat's end, by what its callers need** (draft 31) | Built. Below |

draft 31 adds 2.25 s to every age. A sample or a stream ends seats 2.25 s early, so that 3 s are left as before. A poll at the default timeout ends them 0.7 s early.

| | Without | With |
|---|---|---|
| Challenges a second of a stream's daemon, in the model | 20.4 | 22.2 |
| The same on daemons (`bench/cmd/steady`, three of each, one run) | 20.2 | **23.5** |
| Of a voter's daemon, in two runs | 20.2, 20.1 | 21.4, 20.5 |
| CPU a vote in those; a second copy of the base had 1.021 and 0.995 | 1 | 1.027, 1.008 |
| Rounds that say `tooSoon`, in the model | 0 | 0 |
| Seeds on which a crowd's rarest host has under a sixteenth of an even part, of 3 in the hardest case | 0 | **3** |
| Seeds on which a crowd on one address has under 30% of its prefix, of 6 | 0 | **1** |

The last two rows are `TestEveryHostOfACrowdInASmallNetworkIsSampledOften` and `TestCrowdedPrefixIsSharedBothEvenlyAndBySubnet`, with each round of the model ending seats 2.25 s early. A seat's last quarter belongs to a contest by host, so the whole cut falls on the hosts of crowds, who are sampled least already. The daemons were young, and their cores shared.

**It was reverted.** For a voter it is about free. For any node with one caller of samples it takes a sixth more handshakes, and trades a rare error of 1 s for a bias that is always there. To move the contests with the cut is the shorter tenure again.

A second reader could not refute this, but notes that the shorter tenure was only priced, and not built. It would end this case with no bias, for about 4% of a vote's CPU, where 1% was allowed. So it is the next step for whoever will pay that.

## What no slack can do

- **A long freeze.** Until a packet comes that was asked for after it, a node is in the very state that it would have without it. A freeze can have any length, so no constant covers those first 2 s. A node could ask its peers before every round. But the freeze can fall after their answer, or while the caller holds the round.
- **A vote.** It is stale after 1.7 s, which is less than a freeze that can hide. Slack would expire every vote.
- **A slow link, or peers of 0.8.** The first would need up to 5 s, and the second the whole 30.

So slack ends one case of four. Only a clock that runs through the freeze ends them all, such as a hypervisor's. Once a service has set the date from one, the node sees a step, and nothing stale passes.
