# Attackers who trade their prefixes gain neighbours

Open. Known from the design of [neighbours](../../neighbours.md).

## How it showed

A tenth of the prefixes got 13 to 15% of the slots if it was traded for fresh ones each hour, and 30% if each 10 minutes. Whoever keeps honest neighbours silent gains too.

## Cause

A slot's seed ranks every prefix that is live in its 64 minutes, and attackers keep those that win.

## Fix

None was built. No rule for lasting neighbours can keep the share of a sample. Let attackers come and go just as honest nodes do, except that one which is made a neighbour stays. A rule can't tell them apart when it picks, so a tenth of its picks are hostile. A hostile neighbour then looks like an honest one that happens to stay, so it lasts as long as the rule lets anybody, while honest ones leave sooner. So its share of the time is over a tenth, unless the rule replaces neighbours much faster than they leave. The same goes for attackers who silence honest neighbours, and for a halt, in which only the hostile ones may be in reach.

## Tests

`TestNewSeedsBoundWhatTradingPrefixesGains`.

## Cost

None.

## What failed, and what is left

The argument does not show that 30% is the least. Letting a prefix compete only from the slot's next seed on would stop fast trading, but under honest churn it hands the slots to attackers who merely stay, which costs them nothing.

A second reader could not refute it. Fast trading shows, as holders that rank too well, so a node could then draw new seeds early. But attackers would choose when: they would trade while they hold few slots and stop when they hold many. Leaving a silent holder's slot empty does not help either, since the share among the rest rises as much.

Two more rules were worked out by the test's formula, and not built:

- **Shorter seeds.** Trading every 10 minutes gives 16.5% with seeds of 16 minutes, and 13.4% with 8. Connections then last an eighth as long, and a faster trader still passes 15%.
- **Let new prefixes compete only as fast as honest ones come.** A tenth that is traded every 10 minutes brings 1% of the network a minute. The brief's churn brings 3%, so such a limit would not bind.
