# Daemons in the lab fell under 80 samples a second

Fixed, for the cause that could be traced. Among 50,000 real daemons 159 did, 22 of them on hosts that the lab called sound. Those hosts can't be run again, so it is not proved that all had this cause.

## Cause

A tester of stress traced it on one core. With four ordinary processes busy for 2 s in 13, the five nodes whose client calls `Sample` got no round for 1.0 to 1.8 s. Each daemon ran for 2 to 4 ms of that, stood in the run queue for the rest, and lost none of its 380 rounds. On the thousand hosts too, the slow nodes that were looked up had such clients.

The lab ran all gathered nodes at nice 19, so that the process that carries their packets keeps up. Its heartbeat runs at nice 0, and so called the host sound.

## Fix

A node whose client calls stands back by 10, as it does without gathering. The others stay at 19, since their rounds are drawn 1.5 s ahead.

The lab also reads how long the nodes wait for a core, and `report` counts apart the hosts where that stayed under 0.25 s. That excuses nothing, and the judge's limits are the same.

Side by side on a busy machine, the tester's case had five slow nodes before, down to 68 samples a second, and none after. The host then showed a wait for a core of 1.75 s, with a longest stall of 0.05 s.

## Test

`TestPrioritiesLeaveCallsAndTheHostTheirTurns` works out, from the priorities that a host gives, a call's wait and the host process's share. `TestCalledNodesOutrankTheOthersOfAGatheringHost` reads those priorities from real processes. Neither shows slow rounds, which take minutes of a real core. `TestQueueGivesTheLongestWaitOfOneThreadSinceTheLastReading` and `TestFailuresOnSoundHostsAreCountedApart` cover the new figure.

## Cost

On a full core with 75 nodes the host process is sure of 30%, where it had 38%. That is by the weights. Two hosts of 100 nodes on one core of a busy machine, which was full at its peak, had at most 0.1% of their packets late with either priority. In that pair of runs 24 nodes were slow before and 7 after, and in another run after, 45. So a core that is too full still makes nodes slow, and the report now calls its hosts unsound. Raising all nodes was not tried again: at nice 13 [a full host collapsed](../../real-hosts.md#overload-feeds-itself).

Other work that outranks the nodes for much over 2 s can still make a stream late. The report then shows the wait.
