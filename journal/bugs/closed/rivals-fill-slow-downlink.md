# Tries at rival blocks fill the chain's slow links

Fixed. A lead from a tester of the connectors.

## How it showed

20 validators with downlinks of 100 kbit/s took up to 133 s over a block. In four runs of 7 minutes they finalised 8 to 13, while 4,100 to 6,600 fetches failed.

## Cause

Beside [its one long fetch](candidate-never-arrives.md), a validator began a try of 3 s at another candidate after nearly every poll. None could succeed, and all shared the link.

## Fix

While both candidates and needed blocks are slow, it makes one such try in the time that a needed block gets. A candidate that comes quickly ends that. Four runs then finalised 14 to 18 blocks, with 1,700 to 2,900 failed fetches.

## Tests

`TestRivalCandidatesLeaveASlowLinkToTheBlockThatCanCome`. The rule for votes is unchanged.

## Cost

Liars who hold up a needed block can have a validator try fewer candidates, until one comes. Such links are still slow: the longest gap was 87 s, and the largest block takes 16 s for each hop.
