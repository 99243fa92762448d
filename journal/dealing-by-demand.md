# One way of dealing, with draws that follow demand

It supersedes the turns of [dealing.md](dealing.md) and the taking back of [unseen-rounds.md](unseen-rounds.md).

## Problem

The view had 420 seats, which is 21 rounds of 20, and every caller was dealt all of them. That kept rounds apart only at 80 samples a second, and only if the node guessed right who had seen what.

- At 20 rounds a second the simulator's clients met 93.3% of the prefixes of independent draws in 20 rounds, and had 1.53 times the lucky streaks.
- Rounds of 40 met 68%.
- Of 20 callers that shared a history, each got 14 peers of its last round again.
- There were two ways of dealing, chosen by the network's size and the caller's habits, and three ways of taking a round back. Seven open bugs came from those.

## The rule (73dbb2b6, 55047e96)

1. A seat belongs to the first user that takes it. Unstated callers take only unused seats.
2. It rests while that user is dealt 19 full rounds. Missed rounds don't count.
3. A user picks at random among its rested seats, and the unused ones that its hand has room for.
4. A seat whose prefix the round already has is spent like any other.
5. A user claims a hand of 21 to 32 rounds, by its pace, or a seat for each pick if that is less.
6. The node draws the sum of the claims in every tenure, from 20 to 320 a second. `View.DrawsPerSecond` alone decides that.

## What lost in a model

The model had no silent peers, contests, standby or gate.

| Option | Result |
|---|---|
| Deal each draw once | Independent, at 80 draws a second for the usual client. Real daemons set to that took 94 µs a sample for 43, and 32 KB a second for 9.4. It is now what unstated callers get |
| Pick at random from 21 s of draws | 0.91 of the prefixes, even at 80 draws |
| Any draw rests for 5 s, whoever asks | 0.82 with half of the calls given up, and 0.67 for rounds of 40 |
| A user that misses a round starts afresh | One miss in 100 at 20 a second costs 281 draws, against 32 |
| One handshake serves a host's draws for 3.5 s | Among 24 prefixes, 6 handshakes for 45. But extra hosts raise an attacker's 10% to 10.5% |
| A random seat stands in for each repeat of a prefix | 20 draws everywhere, but up to 80% more shared nodes in crowded prefixes |
| Put such a repeat back | Single samples were 23.8% hostile where 18.2% was due |

## How many draws a fast user gets

This is the real core at 20 rounds a second, with `fastHand` changed. A long streak is so many rounds with 15 of 20 while 80% of 12,000 prefixes vote yes, as a multiple of independent draws (`TestOddsOfLongStreaks`). The rhythm is what a caller's successive rounds share when up to 64 take turns at one user, among 3,000 prefixes.

| Rounds in the hand | 21 | 24 | **32** | 42 | 84 (5d520969) |
|---|---|---|---|---|---|
| Draws a second | 20 | 22 | **30** | 40 | 80 |
| Streaks of 20 | 1.00 | 1.00 | **1.00** | 1.00 | 1.00 |
| Of 30 | 2.5 | 2.0 | **1.5** | 1.3 | 1.1 |
| Of 40 | 7.0 | 5.2 | **2.9** | 2.1 | 1.4 |
| Of 60 | 80 | 47 | **17** | 8.4 | 2.9 |
| Rhythm, in peers of 20 | 7.0 | 4.3 | **1.6** | 0.9 | 0.4 |

32 won. It is the least of these without a rhythm, and at which asking faster does not make long streaks commoner than four rounds a second do (1.9, 4.2 and 25). Four users of rounds of 40 then need 245 draws, and at 42 they would pass the cap. No rate here makes long streaks independent. Whoever needs that can state no user.

Such streaks are too rare to count. The test draws each round's new votes among those that make it lucky, and weighs the trial by that chance. It agrees with the model's counts for 40 rounds: 7.2, 5.2, 2.8, 2.1 and 1.4.

## What the real view needed besides

| Trouble | Cure, and what it gained |
|---|---|
| Slots that are added in a burst would be redrawn in a burst for ever | The 420 standing slots stay, and with them the proof and the first view. Every other draw gets a slot for one seat. Staggering new slots was not built |
| The model takes the oldest unused seat. A slow caller would always get a peer that is about to expire, and the winner of the last contest | A random one. Some then end unused, so unstated callers claim a reserve: 90 draws at four rounds a second, where the model has 80 |
| Seats of one round wake together. Rounds that share over half with an earlier one were 0.57% with a tenth of the memory dead, and 24% with a third | A round picks again once a third of it is from one earlier round, and empty standing slots beyond 20 are made up for. Together they left none in 4,000. They were not measured apart |
| A greedy user would take each seat as it comes | Shares, which grow only from seats in no other share. Beside 20,000 samples a second, no seat of three other users came too soon |
| A second user has no seats for 6 s, and past the cap never enough. The old dealing served both | It borrows others' seats that it has not met, and those count as too soon. That alone left 20% of its rounds in the first 30 s, and 34% of those of 30 users, sharing over half with an earlier one. Keeping a choice of its own seats in hand made that 0.5% and none |
| Unstated callers of a new node met 0.951 in its first 10 s, when they looked at three seats for each that they borrowed | Ten: 0.997. Looking at all gave 1.004, but two rounds of each start shared over half with an earlier one, against under one |
| Prefixes on standby hold few seats, and gained by standing in for others' repeats: 5.0% of the samples, where a test allows 4% | They stand in only if they have repeats too |
| Among 1,000 prefixes, one repeat in a user's first round raised the draws to 21 | Four such picks are put down to chance, and two rounds in a window to uneven timers |

Extra draws always have the whole notice of 5.5 s, also in a first view. So the gate has judged a burst before any of it is seated.

The contest without a seat, for prefixes on standby, was deleted here, and [had to come back](declared-voting.md#a-second-reading).

## Wrong guess: that it is enough to slow down once the link seems full

The first version drew up to the cap at once, and fell back while a third of the replies took a repeat. On modelled links of 60 and 100 packets a second, a greedy caller then made the node refuse as cut off.

| Guard | Links on which the node refused |
|---|---|
| Fall back while replies take repeats (73dbb2b6) | 3 of 4 |
| Each answer earns two extra draws, with 120 saved, and the ceiling rises slowly after a fall | 1 of 4 |
| With 30 saved | Another 1 of 4 |
| **Only prompt answers earn** | 0 of 10, on four seeds |
| The same, without the ceiling | 10 of 10, on three seeds |

The price is that a node whose round trips take over a second makes at most 40 draws a second. That serves one fast user or two usual ones, and rounds say when it does not.

That was still not enough for voters on real links, whose tests call without a name. With one burst of up to 75 draws in each step, a voter behind a policer got 54% of its votes and was cut off. On a link of 600 kbit/s it gave 26%, where the old dealing gave 56%.

| Change | Gain |
|---|---|
| Space all packets while many draws are due | None: the driver holds back only 64. It also made queries wait, and was removed |
| Steps short enough for 16 extra draws each, and extra draws yield while the polls find the link strained | 99% behind the policer, and 55% on the thin link |
| No rest under a low ceiling, since it gathers the repeats into a burst | With the next, no refusal on 10 modelled links and six seeds. Without it, 3 links refused |
| A step's repeats count against its extra draws | Without it, 4 links refused |
| Making up for a rise speeds up by 30 draws a second, each second | Where a voter's link shrinks just as a second user begins, 1 run of 12 refused, and before that most |
| Hosts that are silent in such a moment stay remembered | With that link at 70% of what the voter needs, 3 runs of 24 refused, for 5 of 12 |

Calling off the open extra draws, as soundings are, was not built. An attacker who can strain the link could drop the batches in which it was seldom drawn.

## Results

The real core in virtual time, among 24 to 3,000 prefixes, from 20 s after the callers begin (`TestRoundsAreIndependentHoweverTheyAreAsked`). In every case 20 rounds hold over 0.99 of the prefixes of independent draws, and lucky streaks are at most 1.07 times theirs. Among 3,000, at most 0.3% of the rounds share over half with an earlier one. [The manual](../docs/how-it-works.md#draws-follow-demand) has the draws that each takes.

A round of 20 takes 1.0 µs where it took 4.4 (`BenchmarkDeal`, one run each), since nothing searches the view.

## What is left

- A network of 24 prefixes costs twice the draws, since half of the picks repeat a prefix.
- Among 120 prefixes, 2.5% of rounds at four a second share over half with one of the 127 before, and 0.8% at 20 a second. Independent ones give 0.2 to 0.4%, and the old dealing gave 40%. Among 400 it is 0.02% at most.
- A jump takes 6 s or more to meet, and until then rounds 20 apart are much alike. In a simulated network of 500 nodes that ask 20 times a second from their start, 3.8% of the first minute's rounds shared over half with an earlier one. Seats that have had their rest do not count as too soon.
- A round that holds nearly every prefix of the view is completed with random seats after three picks for each peer. More draws would not help, so those do not count as too soon either.

## A second reading

No tactic moved the attackers' share. But they could stop the extra draws, and the draws could stop the node.

| Found | Cause | Cure (54e22e22) |
|---|---|---|
| After a cut of 3 s, a daemon at 184 draws a second served for 0.6 s in every 3.7, until it was stopped | One second of extra draws made a proof. The new view abandoned those that were open, which disproved it 4 s later | An extra draw is no part of a proof, nor of a short spell's count |
| Attackers that sent their answers in bunches held a node at 65 draws for 250, and 60% of its seats came too soon | Lateness was averaged over 32 replies, however many came in a second. One bunch dropped the ceiling, which rose by 4 a second | Extra draws have no say in lateness, and the ceiling is gone |
| One address that flooded a link of 1 Mbit/s with polls stopped all extra draws | Any strain did | A strained link keeps 14, which serve one fast user |
| On real daemons a jump took 33 to 55 s to meet, not 20 | Not isolated. Both ends rest for 0.75 s, so prompt answers may have seemed late | An answer is late only if a repeat fell due. Jumps take 7 to 13 s |

### One room

The credit, its cap, the ceiling, its slow rise and the haste gave way to one number: the challenges that the link carries in a second. The refusals are those of `TestALinkThatIsALittleShortIsNotUsedUp`, which had 3 in 24 runs. The losers were not committed, but for the last but one.

| Form | Result |
|---|---|
| A room for extra draws alone, and always 20 of them | 4 of 10 modelled links refused, and 22 of 24 runs. Votes fell from 82% to 46% |
| The room is for repeats too, and votes that lack room get all | No modelled link, and 4 to 10 of 24 runs |
| The first high reading counts, before a trial has proved it | 3 of 24 |
| Room that goes unused is lost | 3 of 48. Without the rule that keeps hosts on a crowded link, 38 of 48 |
| An extra draw's silence drops no proven host | None of 24 |
| The room comes back at once, not by 4 a second (54e22e22) | None of 72. But behind a real queue of 1 s, 7% of the votes came in time: the draws kept it full, and no answer was late |
| **A strained link gets 14 extra draws** | 54% there |

So one rule was not enough. A voter still needs the polls' two signals, since a queue makes votes late long before answers.

### The changed tests

`TestEverySlotIsDealtEquallyOften` no longer let the count of samples wrap, and nothing had replaced the tests of the largest view and of mixed flags. All three are back. The other changes follow from the new dealing, and are as strict. `TestContestsDoNotTakeACloudPastItsCap` fails without the AS rule in contests, so that rule is tested.

### Still left

- On a link that a flood fills, half of an unstated caller's peers come too soon. With queries within their quotas beyond what the link carries, there are no extra draws.
- The filter of contacts is large enough: by calculation it takes at most 28% of strangers for contacts at the cap. But where every node is alone in its prefix, a fast node really calls everybody. Among 5,000 such prefixes, 0.03% of its callers are strangers at 90 draws a second, and it may then doubt its address. In a network shaped like Ethereum's, over a quarter are at any rate. This was not run.

## Echoes

An *echo* is a round that shares over half of its peers with an earlier one. Two short simulations had more than the 1 in 200 allowed. The core's tests had missed that, since they averaged over a minute, and gave a new node no dead prefixes.

Counted by time, the echoes at four rounds a second came from 4 to 8 s after a start or a heal, and were of the round 20 before. The seats of one round wake together. A user with only 400 seats has no others to choose, so picking again was no help, and it got whole rounds back. They had rested, so `TooSoon` was zero. A first view is that short whenever some of its draws are silent.

Now a round takes at most 8 of its 20 from any earlier one. If too few seats fit, it borrows, and then wakes those that have rested longest, which count as too soon. That replaces picking again, and the choice that a short user kept in hand.

These are the echoes of one node in the 30 s after each event, among 3,000 prefixes with a tenth of the memory dead, as the mean of 12 seeds. The losers differ by two constants, and were not committed.

| Most from one round; rounds that a seat remembers | Start, at 4 a second | Heal, at 4 | Start, at 20 | Heal, at 20 | Jump from 4 to 20 |
|---|---|---|---|---|---|
| Before | 6.3 | 6.6 | 52 | 52 | 3.5 |
| 9; 2 | 0 | 0 | 33 | 43 | 0.2 |
| 8; 2 | 0 | 0 | 20 | 24 | 0 |
| 9; 6 | 0 | 0 | 0.5 | 1.1 | 0.2 |
| **8; 6** | 0 | 0 | 0 | 0.1 | 0 |

With 9, two prefixes that come again by chance make an echo. With a short memory, seats that were parted meet again three turns later. A first version also woke the seats that the same round had just spent. That wasted picks, and four fast users of 40 then drew 300 a second for 245.

| Simulation, under every lie | Echoes before | After |
|---|---|---|
| 4 a second, 5,400 prefixes, 80 s | 0.55% | None |
| 20 a second, 3,000 prefixes, 60 s | 4.9% | 6 in a million |
| The same for 150 s | 0.98%, in a like run | 5 in a million |

`TestRoundsDoNotEchoWhileAUserIsShortOfSeats` judges every 5 s by itself. The old dealing fails 17 of its 21 cases.

### Two tests that luck could fail

Both failed after this change. Each keeps its limit and its seed, and now measures for longer.

| Test | Limit | Old dealing, on fresh seeds | New |
|---|---|---|---|
| Shared hosts, among 300 prefixes of 8, in 10,000 rounds (now 72,000) | 2% either way | −0.1 ± 1.2%, and 2 of 24 beyond the limit | +0.1 ± 1.0%, and 2 of 24 |
| Challenges of a caller that misses a third, in one minute (now five) | 52 a second | 48.3 ± 1.3 | 48.2 ± 1.1. In the failed run it had missed 41% for 20 s |

### What this leaves

- A node begins to serve with about 160 seats, and has all within 5 s. A user that takes 20 rounds a second from then on meets each again within 20 rounds, and is told so. The 60 s run above is mostly starts, so the lab still fails its lucky streaks: 1.46 times those of independent draws, for 1.58 before. In 150 s they are 1.07.
- With a third of the memory dead, 4 in 1,000 of such a user's rounds from 5 to 10 s are echoes.
- Silent draws of a first view are made up for only after 10 s or more. With a tenth dead, about 45 of a usual user's first samples so come a round or two early.
- Among 24 prefixes, 8 seats in 100,000 now come too soon at four rounds a second, for 1.
