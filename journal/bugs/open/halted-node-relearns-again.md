# After a crowd has left with half of the network, a census can be unsure for minutes

Open. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

## How it shows

Every other one of 3,000 prefixes has 20 guests. They leave, and so does half of the network. Most nodes' draws are in doubt for 40 to 60 s, but those of 6 in 40 were for 96 to 201 s. Until then a census says `unsure`. The node is halted anyway, and gives no sample.

## Cause

Two of the 40 had found nearly all who stayed after 30 s, had forgotten over 1,000 of those 1,350 after a minute, and had them again 30 s later. That looks like the needless fresh start which [an earlier fix](../closed/crowd-loss-called-split.md#what-failed) made rarer. Whether the other late ones also started afresh, or renewed again, was not traced.

## Test

`TestDrawsCanBeInDoubtForMinutesAfterACrowdHasLeftWithHalfOfTheNetwork` is expected to fail. `TestTheHostsThatACrowdKeptOutAreKnownAMinuteAfterItLeaves` has the same case, and so fails on one seed in five.
