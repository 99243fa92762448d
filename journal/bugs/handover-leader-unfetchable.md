# A handover halts the chain if one of five signers takes no TCP calls

Fixed. Found by a tester of the connectors.

## How it showed

With two signers lost, and the next leader's TCP port closed, nothing was final in 180 s.

## Cause

Two things. A reply held a lock or single votes, never both, so an asker that could not fetch the lock's block never heard that signer again. And the leader bound itself to a block that only it held, so the other four could never make a later lock.

## Fix

A reply has the lock and as many votes as fit. A signer commits only once some peer has named the block too. Withholding a commit can't cause a fork. Having signers fetch a leader's block before they support it was considered: it needs a third held block, and in a large network each signer would have to poll the leader itself.

## Tests

`TestFiveSignersHandOverThoughOneTakesNoCallsForBlocks` closes each of the five in turn. The search for forks finds none, and its controls still fork. In the tester's script the handover is final after 44 s.

## Cost

A liar who names the leader's block can still have it bind itself.

## What failed

The first rule wanted half of a poll to name the block. A tester halted seven sound signers with that, by 19 validators that could fetch nothing and so named their own blocks. `TestValidatorsThatCanFetchNothingDoNotHoldUpTheSigners` now holds that case, and the tester's chain has three blocks after 44 s.
