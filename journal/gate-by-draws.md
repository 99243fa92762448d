# A gate that judges only its draws

## Problem

Under the floor, what callers asked, missed or were refused decided the whole node's verdict. So [slow](bugs/closed/slow-client-unfair.md) and [bursty](bugs/closed/bursts-pass-for-draws.md) callers lost their margin, and [one caller could stop all](bugs/closed/greedy-user-stops-others.md). Deadlines, bans and warnings then kept the node stopped.

A first attempt is 0b2f78fc. Figures here are of one real core in a modelled network, unless they name daemons.

## Callers

- A pressed node makes the draws that its reach calls for, whatever is asked. Draws beyond those are not counted. The cost is that idle nodes draw more too.
- Each user is dealt every seat once before any twice, so one set of draws serves all.
- Each user has an account of its own pace. One that falls behind is refused alone, with the pace that would do. The reason stays `cut_off`, since older Go clients take an unknown reason for a plain error.
- Pressed is a value of the verdict, whose changes `reach/verdict.go` lists. The ban of 5 minutes is gone.

The code did not get smaller, as we had hoped.

## The margin

A chance of 1 in 10,000 among 50,000 nodes takes 6.7 standard errors, for 5.86. That is 26 draws a second at the floor, and a least share of 74%, for 73. The usual rate stays 20: a node adds draws only while its count is under 83%. Such a node needs up to half as many entries again in its router.

That left out a caller of 76 samples a second, which is never refused, and nodes just under the least share that are lucky with their answers. The sweep now adds up the chance of every full window. For that caller it peaked at 1.3 in 10,000 with a least share of 74%, and at 0.8 with 74.1%. The share is now 74.2%.

The margin is that of a caller who takes at least as many samples. Over the floor nobody is refused for taking fewer.

## Warnings

A warned newcomer flags half of its challenges as braced, and only peers that can't bear their loss put a warning in those answers. So it can tell a loss from a cut. An Answer has no free flag. To drop pressed nodes' warnings would let a newcomer with a stale floor serve on too few draws.

In the first attempt restarted nodes still stopped every few seconds. Among few prefixes an extra draw reuses a recent answer, so braced draws took plain answers' warnings. Extra draws now say nothing of warnings. Each start also cleared the tries, and with them what had been heard, so that now stands until enough answers say otherwise.

## Starts

A node hastens while its latest tries give hope, and adds 160 soundings a second to its proof. A network that lies within about a point under 74% keeps its nodes at that pace for much of the time, and even at 69% a node hastens now and then in vain.

| Seconds to serve after 70 s without a link; median and slowest of 20 | 22% lost | 24% | 25% |
|---|---|---|---|
| With haste and soundings | 37; 68 | 108; 138 | 154; 217 |
| And forgetting no host while nobody answers | 16; 21 | 22; 44 | 40; 65 |

We had blamed too few tries. A trace showed a true count of 73% where 76% were live.

## Noticing a cut

| Seconds to notice a cut of 30% among 2,000 prefixes | Median | Slowest of 40 or 60 |
|---|---|---|
| The first attempt | 21.5 | 39 |
| A least share of 74% | 19.5 | 28 |
| And soundings three times as fast from 16 answers behind | 16.8 | 20.5 |
| And a stricter test for the first 10 s under the floor | 14.5 | 18.5 |

The last stopped none of 60 nodes in a sudden loss of 24%, and one in a loss of 25%. It also stopped a quarter of a small network in a brief dip, so it now begins only at 40 answers behind. These figures are from before that. Fast soundings from 8 answers behind gained under a second, and cost nodes behind small routers up to 6 points of service.

Attackers who answered only repeats could have the soundings called off. Lateness was averaged in the order of arrival, and their answers came last in a step. Replies that are read together now weigh the same. To leave soundings out of that average failed the tests of thin links.

## Full routers

We did not build one budget in place of the hearings. A table stays full for its whole timeout, so a budget that halves on loss acts too late, and each probe costs again. These trials showed that cost. They are percent served behind 4,096 entries of 120 s, as means of six nodes, which stray by about 2.

| Lost; attackers' silence | 14%; 45 s | 17%; 45 s | 14%; 90 s |
|---|---|---|---|
| [An hour's hold](full-routers.md) | 83 | 76 | 58 |
| 15 s, doubling, and forgotten after a calm minute | 73 | 65 | 44 |
| 240 s, and forgotten likewise | 74 | 78 | 63 |
| Stop at the floor for an hour, but try a proof after 25 s of refusing, then 100 and 400 | 82 | 78 | 54 |
| After 30 s, then 120 and 400 | Over 79 | 78 | 56 |

The last is the product. A false alarm, a replaced router or a few seconds of dropped flows now cost under a minute, once.

A router that drops old flows to make room does no such harm. At 23% lost, 12 modelled nodes each served every round behind 256 to 4,096 entries if the oldest went, and behind 1,024 or more if a random one did. Behind 256 of that kind they served a median of 60%, and all were back within 3 s of the loss's end.

## What is left

- A router that a node has filled [stays full](bugs/open/router-outlasts-loss.md) for its timeout, so a refusal can still outlast a loss by over 60 s. One that is replaced after two failed tries is noticed only after up to 400 s.
- A start [within a point of the least share](bugs/open/slow-proof-in-a-loss.md) can take over a minute.
- [A slow caller that retries fast](bugs/closed/retrying-slow-caller-unfair.md) still gets some samples.
- At a quarter, [single nodes stop by chance](bugs/closed/chance-stops-at-a-quarter.md).
- A warned newcomer with a stale floor makes the most draws, but has no count to stop by if its link holds them back.
