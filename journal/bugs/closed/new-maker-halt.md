# A block maker with a new disk halted the example chain

Fixed. Found by a tester of the chain, in the fix of [joiners-few-founders](joiners-few-founders.md).

## How it showed

On real processes, the only one of 24 validators that made blocks got an empty disk. It caught up, and made no block in 150 s.

## Cause

A new validator only follows until it has been level with the chain, and only ten young blocks could show that. Nobody else made any.

## Fix

Those who have joined can show it too. A new validator asks them by a third kind of query, to which others give no IDs. It is level if they have its tip and nothing above, and are more than liars could be. A crowd of new validators still proves nothing to its members. The same run now goes on 18 s after the catch-up.

## Test

`TestAMakerWithANewDiskJoinsOnceThePeersThatItAsksHave` and `TestANewValidatorJoinsAChainThatStandsStillOnlyOnTheVotesOfThoseWhoHaveJoined`.

## Cost

One more poll every 2 s while a validator is new. Earlier releases do not answer that query, so a new sole maker among nothing but those still needs `-launch`.
