# A gate that judges only its draws

Unfinished, and not in the product. The attempt is 0b2f78fc. It has run only in the core's model: the older tests, the lab and real daemons have not been tried.

## Problem

Under the floor, what callers ask, miss or are refused decides the whole node's verdict. So [slow](bugs/slow-client-unfair.md) and [bursty](bugs/bursts-pass-for-draws.md) callers lose their margin, and [one caller can stop all](bugs/greedy-user-stops-others.md). Deadlines, bans and warnings then keep the node stopped.

## The attempt

- A pressed node makes the draws that its reach calls for, whatever is asked. Draws beyond those are not counted. The cost is that idle nodes draw more too.
- Each user is dealt every seat once before any twice, so one set of draws serves all.
- Each user has an account of its own pace. One that falls behind is refused alone, with the pace that would do. The reason stays `cut_off`, since older Go clients take an unknown reason for a plain error.
- Pressed is a value of the verdict. The ban of 5 minutes and the deadline on haste are gone.
- A warned newcomer flags half of its challenges, and only peers that refuse put a warning in those answers. So it can tell a bearable loss from a cut. An Answer has no free flag. To drop pressed nodes' warnings would let a newcomer with a stale floor serve on too few draws.

## Results

| Case | Result |
|---|---|
| A usual user beside greedy, bursty, nameless, missing or twelve other users, at 24% lost | All rounds served, with its margin |
| A client of one round a second, waiting or not | Refused alone, and told why |
| Bursts every 45 s | Refused, but one call some seconds after a burst was admitted |
| Seconds to serve after a fault of 10 s, at 22, 24 and 25% lost; slowest of 16 | 22, 47, 76 |
| After one of 70 s | 34, 76, 131 |
| Restarts among 78 survivors of 101 | Two of three cases were late. In the third all served, but a newcomer then started unpressed and some node stopped. Not traced |
| Seconds to notice a cut of 30%; median and slowest of 60 | 21.5 and 39, so no better |
| A cut to 72% at the start; nodes with a window of 400 samples or more over 15% | 143 of 300, with spells of 38 s. The old gate was not run in this model, but real daemons had spells of 12 s, so this is probably worse |

The last row matters most. A node that has just started is now pressed at once, where its low count of requests used to stop it.

## Left to try

- Stop a node whose shortfall begins within seconds of its start, and have it prove the lower reach.
- Count soundings in a proof under the floor. The slots allow only about 105 tries a second.
- By arithmetic, a chance of 1 in 10,000 among 50,000 nodes takes 6.7 standard errors. That is 26 draws a second at the floor, and a least share of 74%.
- The hearings for a full router are untouched.

A caller that retries fast and then takes its rounds slowly looks like a usual one until it has been served. So some rounds will always reach it.
