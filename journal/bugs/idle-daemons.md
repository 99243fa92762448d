# Idle daemons beyond a fifth of the network cost voters their votes

Open. Known from earlier work, and shown on real daemons by a tester of the polls.

## How it shows

Nine of 40 daemons have no application. The voters still miss 3 to 5% of their votes after two minutes. In the modelled network, once the usual size is known, the idle get 8% of the samples.

## Cause

Peers pass over at most a fifth of the network, and no more than the required prefixes can spare. The rest of those on standby are sampled, and give no vote.

## Why it is open

Each honest prefix that is passed over raises the attackers' share, to 12.5% at a fifth. Passing over these nine would give a tenth 13%, and the promise for standby is 12.5%. A missing vote costs only time, so fairness wins. Nothing else was tried.

## Test

`TestIdleNodesBeyondAFifthCostNoVotes`.
