# Spells of pings held back a voter's queries and votes

Fixed before any release. A tester of the fixes found that [sending the sampler's packets first](spacing-holds-challenges.md) had caused it.

One address's pings cost a voter 3 to 11% of its votes. Their cookies took every token until the spacing's rate had followed, and the packets of polls stayed at the back.

No packet now yields for over 100 ms. The same daemon gets and gives every vote, at 15,000 pings a second and at 2,000 after a blip. Such a spell can still delay votes by that long, which costs repeats, and votes at a timeout with less to spare.

Two other versions failed. Ending the spacing for a second after such a wait cost up to 1.7% of the votes behind a policer. Letting only challenges and answers go first gave 98.9% in one case of `TestALinkCarriesWhatFitsAtAFastPace`, on one seed of six, which was not traced.

`TestNoFloodOfTheSamplerHoldsAQueryForLong` failed without the fix.

The tester's script failed once afterwards. With a core for its 21 daemons and its flood it passed 8 runs of 8, with every vote. On a core that other work had first call on it failed 4 of 5, and 0.7.1 failed there too. In the one such run that we traced, the voter made no trial of its link, and named `cpu`. Two of the failures named no bottleneck, and lost 4 and 7% of the voter's votes. So a flood that takes all the processor a voter can get does cost votes, since pings are answered before queries.
