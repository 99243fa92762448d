# Among 60 prefixes, rounds share 3% more peers than independent ones

Open. The black-box check found it. In five modelled runs of 15 minutes, the pairs among 20 rounds shared 3.0 to 3.9% more than chance.

## Cause

Many seats then hold one prefix. A round passes over a seat whose prefix it already has, and deals it within ten rounds, so that prefix comes back a little too soon.

## What was tried

Nothing new. [Later turns](../fewer-challenges.md#repeats-in-a-small-network) only move the excess to one distance, where it is larger. Twenty such rounds take more draws than the seats hold.

## Test

`TestRoundsAmongSixtyPrefixesShareMoreThanIndependentOnes`.
