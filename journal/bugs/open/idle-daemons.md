# Idle daemons beyond a fifth of the network cost voters their votes

A limit. Known from earlier work, and shown on real daemons by a tester of the polls.

## How it shows

Nine of 40 daemons have no application. The voters still miss 5.5% of their votes after two minutes, and 5.1% at the last release, in one run each. In the modelled network, once the usual size is known, the idle get 6.4% of the samples.

## Cause

Peers pass over at most a fifth of the network, and no more than the required prefixes can spare. The rest of those on standby are sampled, and give no vote.

## What was done

They had come to miss 10.6%, and 8.5% in the model. A round takes each prefix once, which favours prefixes with few seats, and so gave the idle more than their seats' share. The odds of a pick on standby now stay the same through a round, where those have the lesser part of the seats.

## Why no design removes it

Each honest prefix that is passed over raises the attackers' share, to 12.5% at a fifth. Passing over these nine would give a tenth 13%, and the promise for standby is 12.5%. No rule can do better here: a voter has 30 others, of whom the attackers' 4 get 12.5% only if the idle get 6.25%. A missing vote costs only time, so fairness wins.

## A second reading

A reader who had not written this tried to refute it, and could not. A voter can't tell which 4 of its 30 fellows are hostile, so some 4 get at least 4/30 of whatever the idle do not. The model's 6.4% is within 0.2 points of that bound. Asking another peer in place of an idle one is passing it over by another name. An idle daemon that abstained at once would save the wait, and still give no vote. Spending the margin up to 15% would leave none for luck, and would only move the limit to a third of the network.

## In very small networks

Each of these showed on one seed of 14, and was left.

- Where the floor can spare exactly one peer on standby, it got 69 of 432,000 samples, all in the tenth minute. Chance can run a node's debt of seats up.
- Among 21 nodes with four on standby, a nameless caller that demanded all 20 peers was refused for half a second. Its node drew at the cap, and had no seat or spare for one of the four. The likely cause is that the 420 spares are then drawn in bursts, and end together.

## Test

`TestIdleNodesBeyondAFifthAreSampledSoThatATenthGetsAnEighth`.
