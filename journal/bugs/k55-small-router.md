# Behind a small router a voter halts

Open, but mended in part. A tester of homes showed it again.

## How it showed

Behind 4,096 entries a voter served 68% of its rounds, and one that was alone in its prefix none.

## Cause

[Each seat takes an entry](../router-tables.md) for over two minutes.

## Fix

A voter behind a NAT goes on standby for an hour if [its witnesses](../full-routers.md) show a full table, and it was not pressed before. Its peers then stop polling it, so their entries last 30 s and not 140.

Behind 4,096 entries, in one run of nine minutes each, it refused for about 40 s and then served every round with 3,300 to 3,500 entries. Before, it refused again in every 150 s, for 190 s in all. The tester's played peers poll a node on standby too, which real ones don't, so these runs used [a patch](../finds/standby-crowd.patch).

## Cost

Such a node is seldom sampled until its router has the rule. `status` says so. Attackers who could fake the signs gain no more than by any standby, which the floor bounds.

## What is left

- A tester repeated that run five times, and the node noticed its first halt in one. In two runs of seven minutes it never went on standby, and refused for 158 and 175 s. Why was not traced.
- The node sees a full table only by the draws that it drops, and the entries then stay for two minutes. So it still refuses once, and again each hour.
- A voter's own polls take 2,800 entries, and the challenges to a lone one 2,500 more. A lone one served 14% of its rounds in nine minutes, and never found its table full; why was not traced. Only withdrawing would end those challenges. That was not built: a network of such homes would take itself under its floor.

## Tests

`TestAFullRouterTableIsNamedAndTheManualsRuleCuresIt` shows what is left. `TestAVoterWhoseUsualTrafficFillsItsRouterGoesOnStandby` and `TestAVoterThatFillsItsRouterOnlyInALossStaysInTheSamples` are for the fix.
