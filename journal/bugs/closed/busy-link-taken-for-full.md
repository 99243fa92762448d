# A link that is two thirds used is taken for full when its delay rises

Fixed by [timing the uplink](../../timed-uplink.md); the rest describes the older rule. The test is now `TestALinkThatIsMostlyUsedKeepsItsVotesWhenItsDelayRises`. Found by a tester of the polls.

## How it shows

A voter uses 60 to 75% of its uplink, behind a queue of 100 or 500 ms. Its round trip rises by 300 ms for 6 s of each 12. It gave 51 to 76% of its votes, for as long as that lasted. With a steady delay, or 40% in use, it gave all.

## Cause

A [trial](false-proof-of-overflow.md) calls a link full if 217 ms of replies take it 130 ms. Each high reading then cuts the rate.

## Attempt

Where the second ping arrives, the third had to be 186 ms late. The tester's four voters behind 500 ms then shed nothing. The one behind 100 ms still shed half of its queries: that queue drops the second ping, and still holds most of the burst for the third.

It also slowed the proof of links that are really full. A voter whose link dropped to 70% of its need refused samples for 7 s on 3 seeds of 96, not 1, and `TestALinkThatIsALittleShortIsNotUsedUp` failed. So it was not kept.

The trial's timing can't clear the link, since it is too high whenever the queue drops replies.

## Test

`TestALinkThatIsMostlyUsedIsTakenForFullWhenItsDelayRises`, as an expected failure.
