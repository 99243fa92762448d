# Attackers who trade prefixes within seconds get more than a tenth's share

Open. Found by the seeded property of [independent draws](../../independent-draws.md), in the core's model.

A draw is open for about 4 s, in which its challenge is repeated. A prefix that attackers take in that time answers the repeat. Among up to 128 prefixes a draw may also take an answer that is 3 s old. So their due is that of all the prefixes that they hold in those seconds, and that the victim remembers.

These swap each prefix a quarter of a second after every challenge, from a stock of four times their tenth. With 22% lost they are due 12.8%:

| Prefixes | 100 | 140 | 400 | 2,000 |
|---|---|---|---|---|
| They answer only challenges that began while they held the prefix | 13.5% | 11.7 | 10.3 | 11.7 |
| They answer repeats too | **16.9** | 13.2 | 11.3 | 12.8 |

In the larger networks the victim forgets their spare prefixes sooner than they come back. Trading a tenth a minute gains under 0.1 points by arithmetic, and nothing that the property can measure.

**Sharper traders need no loss and no small network.** They move on to the next of their four tenths every 750 ms, so that each repeat meets another and none is forgotten. They get 21 to 25%. The trades need routes that move in under a second.

## What was tried

Cells are the attackers' share among 100 / 2,000 prefixes, over three seeds of 5 minutes in the core's model. The last two columns have attackers who never trade, at a node that loses a tenth of its exchanges with honest hosts. [The experiments](../../finds/rejected-for-wrong-answers.patch) apply to 55cf7441, and `VARIANT` chooses among them.

| Rule | Sharper traders | The same, 22% lost | No trades | The same, 22% lost |
|---|---|---|---|---|
| As it is | 20.6 / 22.6 | 25.0 / 24.6 | 10.1 / 10.0 | 12.7 / 12.6 |
| Only an answer before the first repeat counts | 8.4 / 9.2 | 14.8 / 10.5 | 11.2 / 10.9 | 13.0 / 13.5, and the larger served a sixth of its rounds |
| Later answers count as live, but get at most 3% of the seats | 11.2 / 11.4 | **20.2** / 13.2 | 10.2 / 10.6 | 12.9 / **13.7** |

- Both cost the lossy node 8 to 17% more challenges in a whole network. They would also drop the answers that a full host reads late, as in a launch, and the peers that are over a second away. Neither was run.
- The quota is the better lead. But it hands every attacker up to a point for nothing, where the line has none to spare, and it still fails among 100.
- Without the reuse of answers among up to 128 prefixes, the first table's traders got 10.3% for 14.0, and 15.0 for 15.8 if they catch repeats. That mends no case that passes the bound.

## Why no rule can be whole

Take an honest host that misses a share *q* of its challenges. Attackers who hold each of their prefixes for all but *q* of the time send the very same packets, from 1/(1 − *q*) times as many prefixes. So either that host loses *q* of its share, or they gain as much. At 10% loss each way *q* is 19%. Attackers who played such hosts got 14.9% with 22% lost, for a due of 12.8.

Asking again after a late answer doesn't help, since they can keep a prefix once it has been drawn. Only copies of a challenge that leave at the same moment make up for a loss without giving traders another chance. That would double the challenges of every node, and fail on links that lose packets in bursts.

## Tests

`TestTradersWhoCatchRepeatsGetMoreThanTheTenthThatTheyHoldAtAMoment` and `TestTradersWhoChangeAllTheirPrefixesAtEachRepeatPassTheBoundInAWholeNetwork`.
