# Peers that time their answers get over 15% of a slow client's samples

Fixed in d54bf0f and 3e4b6d4. Found by a tester who checked a record of rounds against the promises.

## How it showed

Among 200 daemons a tenth delayed their own answers until just before a victim's poll, which came every 5 s. 22 of 40 victims drew over 15% in 5 minutes, and the mean was 15.2%.

## Cause

A successor was sought 2.5 s ahead, but a challenge stays open for longer. A later answer was seated when it came, and then had a whole tenure. So a peer chose its seat's start within 3 s, and with it whether the seat spanned four polls or five. A slow client's turns pile up, so the fifth was worth far more than a quarter.

## Fix

A seat's start and end are fixed when its prefix is drawn, and an answer only fills it. The notice is 5.5 s, which is what `MaxAge` leaves beside a tenure. On a slow link the seat starts 2 s later and ends as usual. An answer after the start is silence, for the gate too, so the gate counts no draw that could not be seated. A contest's winner had the same choice within its prefix, and is seated 3 s after its contest.

Afterwards none of 40 victims passed 15%: the mean was 9.1% and the worst 10.4%.

## Test

`TestAnswersTimedToAClientsRhythmBuyNoSamples` has clients from one round a second to one a minute, on a quick and a slow link. Without the fix those at 5 s and 20 s get 12.0 to 12.7%, against its limit of 11. `TestNoSeatMovesWithItsAnswer` covers the first view, and `TestInvitationIsOnlyForTheSeatAsItWas` the contests.

## Cost

Samples are 3 s older, within the same bound. A start takes 1.5 s longer, or 3.5 s on a slow link, where a tenth of the slots are also empty. A contest's winner must answer within 3 s, and a tenure's contests collect callers for 13 s in place of 15.

## What was tried

- The full 5.5 s for a first view too (d54bf0f, "Fix a seat's times when its prefix is drawn"). A start took 3 s longer, and a mostly dead disk missed its 30 s. A first view has 4 s, which still outlasts a challenge.
- Moving a seat once its draw was half a second late. A resting node's steps are 750 ms apart, so seats got gaps. The slack is a second.
