# A family's floor gives attackers 18 to 23%

Fixed in 32f5efc. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

With attackers all in IPv4, hosts with only that family drew 18%, and 22% in a cut. A host with both took the weaker floor by itself, 20 s into an IPv6 outage.

## Cause

A family's floor replaced the network's, and could be half of it.

## Fix

Family floors are gone. A host that reaches F prefixes can't hold A attackers under A/F, so the only fair floor for a family is the network's own. The two keys and their flags are still read, and have no effect. `status` tells such a host to get the other family working. In the same run all 24 affected daemons refused, and those with both families drew 10.0%.

## Test

`TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo`, `TestNodeWithOneFamilyGoesByTheWholeFloor` and `TestNodeThatLosesAFamilyServesOnlyIfTheOtherMeetsTheFloor`.

## Cost

A host with one family refuses unless that has four fifths of the network. `Census.SuggestedFamilyFloor` and its type are removed.
