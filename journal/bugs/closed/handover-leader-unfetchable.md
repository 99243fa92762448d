# A handover halts the chain if one of five signers takes no TCP calls

Fixed. Found by a tester of the connectors.

## How it showed

With two signers lost, and the next leader's TCP port closed, nothing was final in 180 s.

## Cause

Two things. A reply held a lock or single votes, never both, so an asker that could not fetch the lock's block never heard that signer again. And the leader bound itself to a block that only it held, so the other four could never make a later lock.

## Fix

A reply has the lock and as many votes as fit. A round's leader commits only after another signer has, which shows that the block can be fetched. Withholding a commit can't cause a fork. Having signers fetch a leader's block before they support it was considered: it needs a third held block, and in a large network each signer would have to poll the leader itself.

## Tests

`TestFiveSignersHandOverThoughOneTakesNoCallsForBlocks` closes each of the five in turn. The search for forks finds none, and its controls still fork. In the tester's script the handover is final after 44 s.

## Cost

One more exchange of votes in rounds with a leader. A second signer behind the leader's firewall, or a lying one, could still have it bind itself, so [another rule](follower-next-door-halts.md) has replaced this one.

## What failed

The first rule wanted half of a poll to name the block. A tester halted seven sound signers with that, by 19 validators that could fetch nothing and so named their own blocks. `TestValidatorsThatCanFetchNothingDoNotHoldUpTheSigners` now holds that case, and the tester's chain has three blocks after 44 s.

The second rule wanted one peer to name the block. Another tester put a validator behind the leader's firewall, and the halt was back. Both rules had asked peers who sign nothing. The handover's test now has up to four such neighbours.
