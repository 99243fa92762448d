# Under packet loss, a closed home can be called reachable

Fixed: the probe has gone, and [`status` gives no verdict](../../status-says-what-it-saw.md). The rest of this file is of 0.8.2. Found by a tester of homes. It is what remains of [a firewall's fooling the probe](host-firewall-fools-probe.md).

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

The probe takes "nobody got in" for a strict router. A lost request, knock or visitor's ping makes no peer absent, so nothing is tried again. A lost ping of the node's dropped a live peer for the stage. If no pair of the second stage completes, the address is cleared all the same.

## Fix

The second stage sends each of its pings up to four times, within the same 3 s. That stage can only take a proof away.

With 20% loss and leavers, none of 80 homes was then called reachable, in two runs. A run without the change on the same cores had 2 of 40, beside the 6 above. Those are small numbers, and heavier loss was not tried. The packets that get no reply are still sent once, so it can still happen.

## Cost

Up to three more pings for each that has no reply within 750 ms. No wait is longer.

## Tests

Those of the probe went with it. `TestTheAddressLineGivesNoVerdict` and two cases of `TestRouters` check what is said now.
