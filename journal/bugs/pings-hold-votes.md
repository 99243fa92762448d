# Spells of pings held back a voter's queries and votes

Fixed before any release. A tester of the fixes found that [sending the sampler's packets first](spacing-holds-challenges.md) had caused it.

One address's pings cost a voter 3 to 11% of its votes. Their cookies took every token until the spacing's rate had followed, and the packets of polls stayed at the back.

No packet now yields for over 100 ms. The same daemon gets and gives every vote, at 15,000 pings a second and at 2,000 after a blip. Such a spell can still delay votes by that long, which costs repeats, and votes at a timeout with less to spare.

Two other versions failed. Ending the spacing for a second after such a wait cost up to 1.7% of the votes behind a policer. Letting only challenges and answers go first gave 98.9% in one case of `TestALinkCarriesWhatFitsAtAFastPace`, on one seed of six, which was not traced.

`TestNoFloodOfTheSamplerHoldsAQueryForLong` failed without the fix.
