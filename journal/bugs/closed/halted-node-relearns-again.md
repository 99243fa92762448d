# After a crowd has left with half of the network, a census can be unsure for minutes

Fixed. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

## How it showed

Every other one of 3,000 prefixes has 20 guests. They leave, and so does half of the network. Most nodes' draws are in doubt for 40 to 60 s, but those of 6 in 40 were for 96 to 201 s. Until then a census says `unsure`. The node is halted anyway, and gives no sample.

## Cause

Two of the 40 had found nearly all who stayed after 30 s, had forgotten over 1,000 of those 1,350 after a minute, and had them again 30 s later. A renewal gives the living the last place of a prefix, behind three dead hosts. So most answers then came by a detour, which was the sign for a fresh start.

## Fix

Detours cause a fresh start only in the first 15 s of a halt, which is when that is quicker than a renewal. A fresh start also forgets the signs of the memory that it sets aside. A crowd that leaves later in a halt is left to the renewal, which takes up to a minute.

## Test

`TestDrawsAreNotInDoubtForLongAfterACrowdHasLeftWithHalfOfTheNetwork`. None of 80 nodes was in doubt for over 90 s.
