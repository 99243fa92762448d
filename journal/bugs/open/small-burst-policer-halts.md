# A rate limit with the default burst halts a node

Open. Found by a tester of the limits. No fix has been tried.

## How it shows

A firewall lets out 1,000 packets a second, which is over ten times what a sampler needs, in bursts of five. 18 daemons of 18 then served at most 40% of their rounds. With bursts of 20 all served every round.

## Cause

A step sends its 15 challenges at once, and their repeats fall due together too. The spacing that a lossy node turns on itself sends 16 at once (`sendBurst`). The gate takes the losses for a cut.

## What to try

Spread the packets of a lossy node evenly, down to one at a time, at a rate that follows what it sends.

## Test

`TestAPolicerWithTheDefaultBurstHaltsANode`.
