# Two signers behind one firewall halt the chain

Fixed. Known from [handover-leader-unfetchable](handover-leader-unfetchable.md), and shown by a tester of the clients.

## How it showed

Five signers were left, of whom two took TCP calls only from each other. Their handover was not final in 180 s. In simulation, liars who gave each validator another block halted 10 of 30 such networks with no handover.

## Cause

After round 0 signers support a leader's block unseen, so a lock does not show that it can be fetched. The leader waited for one other commit, and its neighbour gave that. Both were then bound, and the other three could make no later lock.

## Fix

After round 0 every signer waits for evidence: 15 of a poll name the block, or five signers have shown that they hold it. For that, the vote that opens a round names its signer's candidate, in a field that was empty. The signers' evidence needs another round, but validators that fetch nothing can't spoil it. Withholding a commit can't cause a fork.

## Tests

`TestFiveSignersHandOverThoughSeveralShareAFirewall` and `TestLiarsCannotHaveTwoSignersBindThemselvesToABlockBehindTheirFirewall`. With one or two closed signers, none of 480 simulations halted, under eight tactics. In the tester's script the handover is final after 49 s. The search for forks finds none, and its controls fork.

## Cost

Where over a quarter of the votes are missing, a height that is not decided in round 0 takes one more round. Earlier releases take the new votes, but their signers commit at once, so the cure needs the closed ones upgraded.

Five signers who send nobody the block, such as three closed ones and two liars, can still certify it among themselves. No rule can prevent that. And where three quarters of the validators share the firewall, a poll misleads.

## What failed

1bc74cfe had all signers make the very same block of a handover, so that none had to fetch it. That cured handovers, and left the 10 halts in 30.
