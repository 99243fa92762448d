# Joiners wait without end for holders who are too few to prove their block

Open. Found by the developer who fixed [returners-chance-fork](returners-chance-fork.md), as the price of that fix and of [launch-without-word](launch-without-word.md).

## How it showed

In a test only. The joiners finalise nothing and log why. If they are over a quarter of the network, the chain halts.

- Under a floor of 84 or more, 110 joiners with empty disks hear only 12 founders. The wait ends when more founders are up than liars could be, or 21. Founders who are under a fiftieth of a network of over 1,024 prefixes never are enough. Starting the joiners with `-launch` ends it too, which is safe only while the founders serve their blocks.
- Among 2,000 prefixes, 17% call a rival of the crowd's pending block final. The wait ends when they are over a fifth. Emptying the crowd's disks should end it too, which was not run.

By the code, a joiner also waits if those who call rivals final are together more than liars hold, while no one rival has that many. An AS counts as one prefix toward a proof, and as all its ranges toward a doubt. So one AS with many ranges can hold joiners, and holders who are all in a few ASes can't prove a block. Nor does a joiner forget a claim whose maker has gone, until it restarts.

## Cause

Those votes are too many to ignore, or concern the first block, and are too few to be surely honest. A tally holds 1,024 prefixes, and in such a sample liars may have between a seventh and a fifth.

## Fix

None yet. Going on either way could fork the chain, so the joiner waits. A tally without a bound would end the second case after some minutes. A recent final block in the program would end the first.

## Test

`TestJoinersWaitForHoldersWhoAreTooFewToProveTheirBlock` shows the first two cases.
