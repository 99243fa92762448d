# A large `minDistinct` is refused for ever

Fixed. Found by a tester of serving.

## How it showed

Among 1,000 prefixes, none of 180 calls for 400 distinct ones was served.

## Cause

Only a round that was dealt made a claim, so the view kept its 420 seats.

## Fix

Such a refusal claims twice the present seats, unless the node knows of too few prefixes. All 180 are served.

## Tests

`TestDrawsFollowARoundThatIsRefusedForItsMinDistinct`.

## Cost

The claim lapses after 30 to 60 s, so a caller must ask again within that. A request that only an AS map's caps rule out raises the draws in vain, up to 320 a second.
