# The judge follows each node's reach, not each fault

## The problem

The judge weighed one fault at a time against the live prefixes just before it. Fifteen cuts of 2.5% each were therefore fifteen harmless faults, a loss spread over
more than 30 s was never deep, and a node without `min-prefixes` was excused for serving in a split. So the lab said "held" for runs in which daemons
served 19% to 100% hostile. It also printed "80.0 samples a second" for a network that had stopped for good, since the rate is taken while a node serves.

## What replaced it

Nodes that the same cuts pick reach the same prefixes. For each such side the plan gives the count over time, and the judge derives from that one series
when a node may refuse, when it must, when its 60 s begin, and what reach it should state. Three special cases went: kills as splits, "sudden" loss, and guarded nodes.

Checked against the core of that day (0e7262a): `slow-eclipse --nodes 170` broke fairness (15.8%), and `lasting-loss --nodes 200` was reported as halted, with 114 nodes
that never served again. Both had passed or could not be written before.

Not built: a slow eclipse as 32 overlapping `split` faults. It needs no new kind, but takes a bit of every link for each step, and the steps' random picks overlap.

## Independence: an ideal twin, not formulas

The worst of a million windows of 20 rounds is well under their mean even for independent draws, and the chance of a lucky streak depends on the network's size through
the spread of the votes. Formulas would have needed a tail bound for each. The judge instead runs an ideal sampler beside each measured client, through the same code.

| Prefixes | Twin's worst window, of the mean | Twin's lucky streak | Rotation of 160 slots |
|---|---|---|---|
| 152 | 0.909 | 6.8e-3 | 0.581 and 1.8e-2 |
| 889 | 0.892 (in a launch) | 2.7e-4 | 0.409 and 4.2e-3 |

So "96% in any 20 rounds" can be asked only of large networks, and the often quoted 6e-5 only of very large ones. 512 votes are counted at once, a bit each.
The first search for shared peers walked a chain of each prefix's earlier samples (0e7262a). That is free at 12,000 prefixes, but took 24% of a simulation at 111.
A bit for each earlier round, counted like the votes, costs the same at any size.

## Starved nodes across hosts

One host of 1,000 sees about 600,000 seatings in 10 minutes, and its part has room for about 15,000. An exact count in one pass would need the hosts to talk. Leaving sightings out can only add
suspects, so "none" is already exact, and a second pass over the few suspects settles the rest in a few hundred bytes a host.

## `exodus`

A quarter of 125 nodes leaving gave attackers 13% of the prefixes, still judged against 15%. A window's noise is about 0.45 points, and there are about 100 nodes, so the test passed by its seed.
It is now two. The built-in starts attackers at 8%, so that they end with a tenth, under the same limit. The old workload must have no refusal, and a mean share within 0.4 points of theirs.

## Two new scenarios that were wrong at first

- `liars-40` and `liars-50` copied every tactic of `liars`, and a few nodes refused for minutes. They were the victims of `flicker` and `drip`, to whom all attackers play dead: 40% of the prefixes
  stop answering, and the rule must refuse. Attackers with over a third of the prefixes can stop any node this way, whatever the protocol. From 30% on the scenarios now only lie.
- `floor-half-cut` picked its victims among nodes that churn. Their replacements started inside the cut with half the floor, and served up to 19% hostile. That is the price of a stale floor,
  and no rule can avoid it. The scenario is about running nodes, so it now picks seeds, which stay.
- `slow-eclipse` at 125 nodes gave attackers 12 of 112 prefixes, or 10.7%. A node that refuses at exactly two thirds then draws about 14.9% over its last 5 minutes, before noise.
  Both slow cuts now give them 9.9%.
