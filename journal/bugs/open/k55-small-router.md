# Behind a small router a voter halts

Open. A tester of homes showed it again. The fix below [has been taken out](../../what-can-go.md#4-the-roll-call-of-a-router-gone), and `status` advises the same standby.

## How it showed

Behind 4,096 entries a voter served 68% of its rounds, and one that was alone in its prefix none.

## Cause

[Each seat takes an entry](../../router-tables.md) for over two minutes.

## Fix

A voter behind a NAT goes on standby if its table is full, and it was not pressed before. Its peers then stop polling it, so their entries last 30 s and not 140. That lasts an hour, and four times as long at each repeat, up to a day.

At first it went by [the quick hearing](../../full-routers.md), which noticed in one run of five, and in one of four that were traced. Two of those never saw a collapse, and the third had too few draws to prove it. The hearing wants a rise in late answers, and has its chance only in the 15 s after the table fills.

Now a voter at home that falls short challenges 64 winners of 30 to 45 s ago, and compares them with all its draws meanwhile, for up to 50 s. All of seven daemons noticed at the first call. Five were seated 20 times a second: they refused once, for 27 to 45 s, and then served every round to the end of their seven minutes. In the model 90 of 90 noticed, and none of 90 took a cut, a loss or a lag for a full router.

The tester's played peers poll a node on standby too, which real ones don't, so these runs used a patch (`journal/finds/standby-crowd.patch` at eae55c50).

## Cost

Such a node is seldom sampled until its router has the rule. `status` says so. Attackers who could fake the signs gain no more than by any standby, which the floor bounds. In a cut, a voter at home sends 64 more challenges.

## What is left, and why

**The first halt,** for which the tester's script still fails. A router shows its size only by dropping a flow. By then the entries are made, and no packet of the node's can end one. The node could draw only among the peers that have entries, but attackers get one by calling. Or every home could start on standby, and go unsampled for the sake of the few.

**A lone voter.** Its own polls take 2,800 entries, and the challenges to it 2,500 more, on standby or not. Two such daemons served under a fifth of their rounds once the table was full. 89c0fe6c withdraws a node that still refuses after 3 minutes on standby. Two of two then served every round from 340 s on, with about 2,800 entries.

It was taken out. A withdrawn node counts for nobody's floor, and a lone one takes its prefix with it. So if a quarter of the prefixes were such homes, all other nodes would halt too, and short of that each one raises the attackers' share of everybody's samples.

## Tests

`TestAFullRouterTableIsNamedAndTheManualsRuleCuresIt` shows what is left.
