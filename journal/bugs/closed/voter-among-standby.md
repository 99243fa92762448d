# A voter among hundreds on standby gets a tenth of its share

Fixed in 930ef3f2. Found by a second reader of the tests, in a model only. It is what the fix of [standby-starves-neighbours](standby-starves-neighbours.md) left.

## How it shows

One of 100 prefixes has three voters and 250 hosts on standby. At one node the three get 0.1% of the samples together, where a whole prefix gets 1%. Each waits for many minutes to be sampled by that node, and in 4 cases of 60 one was not in 20 minutes. The promise counts samples at all nodes, so it would take a network with few clients to break it. That was not run.

## Cause

A voter wins the prefix's contest no more often than a host on standby, and seldom keeps one of the four places in the memory.

The wait is that of any [crowd](../open/k15-crowd.md). With all 250 neighbours voting, the three got 0.06% of the samples, and their longest wait was 4 to 11 minutes on 20 seeds. Standby gives them more, 0.1%, but less evenly: 7 to 20 minutes.

## Attempt

A winner on standby no longer took its prefix's safe place in the memory from another host. That doubled the three voters' share, but the longest wait was still 6 to 20 minutes: the place stays with one voter, and the others need a contest. It was not kept, since the host that a node keeps through a cut would then be checked less often.

Entering callers [at all of a prefix's seats](small-network-starves-crowd.md) does not help here. On 20 seeds the three still got 0.1%, and their longest wait was 5 to 18 minutes, against 5 to 13 without it.

## Fix

Hosts on standby [leave the prefix's places to voters](../../declared-voting.md). The three now get 0.76% of the samples.

## Test

`TestVotersAmongManyOnStandbyGetMostOfTheirPrefixsShare`.
