# Among 60 prefixes, rounds shared 3% more peers than independent ones

Fixed. The black-box check found it. In five modelled runs of 15 minutes, the pairs among 20 rounds shared 3.0 to 3.9% more than chance.

## Cause

Many seats then hold one prefix. A round passed over a seat whose prefix it already had, and dealt it within ten rounds, so that prefix came back a little too soon.

## Fix

Such a seat loses its turn. That alone [had been tried](../fewer-challenges.md#repeats-in-a-small-network): a client is then through the view in under 20 rounds. But a view holds most of a small network, so the round can take a random one of the seated prefixes instead of another turn (`view/fill.go`). Peers on standby keep only the chance that their seats give them.

Shared against chance, over all pairs among 20 rounds and at the worst distance, in 15 modelled minutes:

| Prefixes | 30 | 60 | 100 | 160 | 250 | 400 | 1,000 |
|---|---|---|---|---|---|---|---|
| The next seat in line | 1.010; 1.09 | 1.008; 1.39 | 1.007; 1.66 | 1.011; 1.87 | **1.006; 1.88** | **0.999; 1.86** | **1.008; 1.63** |
| A random seated prefix | **0.999; 1.00** | **1.001; 1.01** | **1.006; 1.02** | **1.015; 1.04** | 1.015; 1.04 | 1.029; 1.07 | 1.057; 1.10 |

A node takes the second way under 210 live prefixes, and the first from there on.

## Cost

Between about 100 and 210 prefixes, up to 1.5% of the excess is left. Over 210, the first and the last of 20 rounds share more than before: 1.4 peers over chance at 250 prefixes, and 0.3 at 1,000. A round that is filled up takes one more pass over the slots.

## Tests

`TestRoundsOfASmallNetworkShareAsManyPeersAsIndependentOnes` and `TestFillingUpFavoursNoMixOfFlags`.
