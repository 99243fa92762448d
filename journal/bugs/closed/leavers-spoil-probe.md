# A closed home is called reachable if peers leave while it probes

Fixed. Found by reading how a case of `TestRouters` could fail by chance.

## How it showed

The router filtered by IP address, and [the host had a firewall](host-firewall-fools-probe.md). A script (`journal/finds/probe-among-leavers.py` at eae55c50) stops 5 of 20 daemons just before 8 such homes probe. Of 24 homes, 4 were called reachable. Now none of 48 is.

## Cause

The probe's second stage takes "nobody got in" for a strict router. Each of its four pairs needs three peers to reply, so two that have left can spoil them all. In the first stage, leavers could likewise have an open router taken for one that filters.

A node with `advertise` also probed as soon as it had two peers, which are too few for the second stage.

## Fix

A stage is repeated without the peers that did not reply, until all do or too few are left. In its first 10 s a node probes only with eight peers. If fewer than three of the eight reply, the second stage still finds nothing. [Lost packets](lossy-probe-clears-closed-home.md) can spoil it too.

## Cost

Each repeat takes about 3 to 6 s and up to the packets of a stage, so "reachable" comes that much later where a peer has just left. A stage is repeated at most six times.

## Tests

`TestPeersThatHaveLeftDoNotSpoilAProbe`, for every set of leavers, and `TestTheFirstProbeWaitsForAsManyPeersAsThereAre`. Both fail without the fix.

## Since

The probe has gone with [the verdict that it served](../../status-says-what-it-saw.md).
