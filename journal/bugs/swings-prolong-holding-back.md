# After real congestion, a swinging delay keeps a voter holding back

Open. Found while fixing [varying-delay](varying-delay.md), in virtual time only.

## How it shows

A voter's link really overflows for 20 s, and then has room again. Its round trip swings by 300 to 1,000 ms throughout. Over seven swings and six seeds it gave all its votes again within 30 s in 35 runs of 42, and within 100 s in the rest. A link that does not swing needs some 5 to 20 s. An outage does not do this.

## Cause

While the node has proof that its link is full, it takes each delay for its own queue. It gives the proof up when delays begin at very different rates, or 15 to 60 s after the link has carried everything. Only the proof's age of 5 minutes ends it for certain.

## What was tried

Shorter proofs. Each one that ends lets a thin link overflow again, which cost such links up to half of their votes, and some refused rounds.

## Test

`TestALinkWhoseDelayVariesIsSlowToGetOverCongestion`.
