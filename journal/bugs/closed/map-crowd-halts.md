# With a map, nodes go on refusing after a crowd has left

Fixed. Found by a tester of serving.

## How it showed

A crowd of 1,000 prefixes visited 1,000 at 50 providers. After 14 minutes the nodes still counted 630 and refused, while a newcomer served.

## Cause

A capped provider's weight is spread over its dead prefixes too, and a node that lacks prefixes forgets no proven host. It set its memory aside only if its count was high enough, which the dead prevented.

## Fix

The view keeps the share of tries that were silent at a capped provider, or in a prefix with all places taken. If a node has been cut off for 15 s, and the first kind is a twentieth of what it needs, or both would make up what it lacks, it sets its memory aside and joins as a newcomer does. That needs a new proof, so it can't make a sample unfair. The second kind now starts [a renewal](crowd-loss-called-split.md) instead.

## Tests

`TestTheDeadHideTheLivingForUnderAMinute` has crowds of a third to three times the network, among 100 to 4,900 prefixes. `TestACutAmongCrowdedPrefixesStopsANodeUntilItHeals` has the cut that looks the same.

## Cost

The node refuses for about 25 s. A real cut that looks the same costs one crawl, and its heal is then that of a restart.

## What failed, and what is left

Marking each silent prefix would take a draw for each, and a node in a cut makes ten a second. Only lists tell thousands of the living from the dead within a minute.

The short refusal remains. Until a node has new addresses, half of its draws are silent and attackers have twice their share of the rest, so it must not serve.

At first the old memory was audited like a disk. One with a third of dead hosts passed by luck and came back whole, so a modelled node refused for a minute. It is now only a source of ways in.

On 0.8.2 (6412e987) the script failed once: three of six daemons refused for all of 120 s. Its cores were shared with heavy tests, and two other scripts lost their peers in the same minute. In three later runs all 18 daemons served 77 to 82%, as did 18 of 0.8.1 beside them. With half of all hosts silent for 14 to 30 s as the crowd left, each of 18 was back within 120 s, the slowest after 114 s, and that of 0.8.1 after 73. That run left no trace. But a model shows the like: after a partial cut of 30 s that healed 20 s before the crowd left, a node refused for 90 s or more, since its fresh start in the cut was followed by none for 2 minutes. It is [now back in 34 s](../closed/slow-leaving-crowd-halts.md).
