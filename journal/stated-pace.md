# A request states its pace, and no caller is judged

## The problem

Under the floor attackers have up to 13.5% of the draws, so only many samples keep a window under 15%. Release 0.8 therefore measured how fast each caller asked, and refused slow ones. A refused caller that retries looks fast, so the judge grew trials, stays, lags, a guess at retries, an excuse for busy hosts and a trust in habits: 277 lines, 21 constants and 19 bug files, two of them open.

It also caused what it was to prevent. A refusal leaves a window few samples. With 24% lost, this many of 30 modelled nodes passed 15% in some window of 400 samples or more:

| The caller slows to | 0.8.2 | No judge | No serving under the floor |
|---|---|---|---|
| A round a second | 7 | 0 | 0 |
| A round in 5 s | 6 | 5 | 0 |

## Options

| | Why not |
|---|---|
| Serve nobody under the floor | It only moves the ragged edge: 96% of rounds were served at 19% lost and 26% at 21%, where all are served up to 23%. |
| No judge, and nothing else | A caller that knows it is slow has no way to be protected. |
| Refuse calls that state no pace | Every program of 0.8 that calls `Sample` or `Poll` would halt in a loss that it bears today. |
| **A request may state its pace, and is otherwise taken for 80** | Chosen. A stream or schedule states it by its count and interval. |

What is given up: a slow caller that states nothing, and a slow reader of a fast stream, are now served under the floor. Each of their samples is as fair as anyone's, and the threat model has the chance that so few pass 15%. Release 0.8 refused them in spells, which the table shows to be no better.

## Which pace to require

The pace comes from the node's count of its reach, which is noisy. A caller at the edge would be served on and off, and short spells are the old fault. We ran 12 losses of 10 minutes, each near the edge of a pace of 20, 30, 40 or 60, on four seeds:

| The required pace is | New spells in 12 losses | 40 a second at 22% lost (true need: 35) |
|---|---|---|
| The need of the latest count | 59 to 79 | Not tried |
| The same, but it falls only to 1.25 times that | 2 to 7 | 21% served: the first counts after a loss are the gloomiest, and it kept them |
| **The need's mean over 30 s, and it falls only to 1.2 times that** | 0 to 2 | All served, on that seed |

On other seeds, 10 of 85 nodes refused that caller for most of 5 minutes, where 0.8.2 refused none of 63. So a pace is sure to do only if it is a fifth over the need.

Full windows had a margin of 6.6 standard errors or more. Windows that were half served fell to 4.7, as any window of few samples must. That state is the node's own, and says nothing of any caller.

A wrong guess: we began the mean at a node's first count. That is a proof's, whose tries were picked for their luck, and on one seed of four it served 40 a second for 24 s at 24% lost. It now begins at the samples that the node draws for, which allow for a point less. That was not enough either: [other seeds showed it](seeded-tests.md#a-slow-pace-was-served-on-the-luck-of-a-proof), and such a node now requires the most for 30 s.

## Tests

`TestOnlyThePaceThatARequestStatesDecidesWhetherItIsServed`, `TestStatedPaceHasItsMarginAndIsNotServedInShortSpells`, `TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy` and `TestEveryMethodStatesItsPaceAndUnderTheFloorOnlyASlowOneIsRefused`. Some thirty tests of trials, retries and habits went with their rule.
