# Under packet loss, a closed home can be called reachable

Open. Found by a tester of homes. It is what remains of [a firewall's fooling the probe](host-firewall-fools-probe.md).

## How it showed

The router filtered by IP address and forwarded nothing, the host had a firewall, and the link lost packets each way. No stranger could get in.

| Loss | Closed homes that were called reachable |
|---|---|
| None | 0 of 70 |
| 10% | 1 of 70 |
| 20% | 3 of 40 |
| 20%, while a quarter of the peers leave | 6 of 40 |

That lasts at least until the next probe, 5 minutes later, and each probe is a new chance. In one run with mixed homes it also hit a lossy one without a firewall, and one whose own link lost nothing.

## Cause

The probe takes "nobody got in" for a strict router. A lost request, knock or visitor's ping makes no peer absent, so nothing is tried again. A lost ping of the node's drops a live peer for the stage. If no pair of the second stage completes, the address is cleared all the same.

## Cost

Nothing has changed.

## Tests

`TestLostPacketsDoNotPassForAStrictRouter` is expected to fail. It shows, without a clock, that a stage ends after one silent try of each pair. The wrong `status` itself comes only by chance, so no test demands it.
