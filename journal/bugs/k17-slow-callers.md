# Daemons in the lab fall under 80 samples a second

Open. Among 50,000 real daemons 159 did, 22 of them on hosts that the lab called sound.

## Cause

A tester of stress traced it on one core, and a second run agrees. With four ordinary processes busy for 2 s in 13, the five nodes whose client calls `Sample` got no round for 1.2 to 1.6 s. Each daemon ran for 2 to 3 ms of that, stood in the run queue for the rest, and lost none of its 380 rounds.

The lab runs gathered nodes at nice 19, so that the process that carries their packets keeps up. Its heartbeat runs at nice 0, and so calls the host sound. In this reproduction the fault is the lab's. That does not prove the same of the thousand hosts, which can't be run again.

## Why it is open

No fix was tried. A higher priority for the nodes would have to be tried on full hosts, and counting the run queue against a host would excuse nodes, not serve their clients.

## Test

`TestNodesThatGatherRunAtTheLowestPriority` shows the cause, not the slow rounds, which take minutes of a real core.
