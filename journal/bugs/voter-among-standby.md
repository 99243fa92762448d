# A voter among hundreds on standby gets a tenth of its share

Open. Found by a second reader of the tests, in a model only. It is what the fix of [standby-starves-neighbours](standby-starves-neighbours.md) left.

## How it shows

One of 100 prefixes has three voters and 250 hosts on standby. At one node the three get 0.1% of the samples together, where a whole prefix gets 1%. Each waits for many minutes to be sampled by that node, and on 2 seeds of 100 one was not in 20 minutes. The promise counts samples at all nodes, so it would take a network with few clients to break it. That was not run.

## Cause

A voter wins the prefix's contest no more often than a host on standby, and seldom keeps one of the four places in the memory. No fix was tried.

## Test

`TestAVoterAmongManyOnStandbyWaitsLongToBeSampled`.
