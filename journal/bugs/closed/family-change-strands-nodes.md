# A change to a family without a seed strands every node

Fixed. Found by a tester of the operator's tools.

## How it showed

A network changed to IPv6, and its only seed was an IPv4 address. On the date no node had a peer. Two minutes after the publishers had added a seed, 2 of 14 had that file.

## Cause

Files spread only among drawn peers, and a node called nobody in a family that did not count. Nothing looked at the seeds.

## Fix

A node that has refused for 15 s also compares files with its seeds and its former peers, in any family that it has a route for. `publish` doubts a file that brings in a family in which it has no seed.

## Tests

`TestACureReachesNodesThatAChangeOfFamilyHasLeftWithoutPeers` and `TestJudgeLooksAtWhatAFileWillDo`.

## Cost

Such a node sends about three small packets to a seed every 10 s, and to a former peer every 2 s. `publish` believes a seed's name that its node has not looked up, and does not test that a seed answers.
