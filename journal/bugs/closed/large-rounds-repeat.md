# Rounds of over 20 meet their peers again within 20 rounds

Fixed by [draws that follow demand](../../dealing-by-demand.md): rounds of 40 now meet 1.00 of the prefixes. Found by a tester who checked a record against the promises.

## How it showed

1. Start 300 daemons, each in a prefix of its own, under a floor of 240. No fault is needed.
2. From six of them, stream rounds at 80 samples a second for 45 s.

The manual says that 20 rounds in a row are then as good as independent draws, to within 2%.

| Round | Prefixes in 20 rounds, as a share of the expected | Worst pair of rounds |
|---|---|---|
| 20 | 0.995 | 19 apart: 1.2 times the peers in common |
| 30 | 0.916 | 14 apart: 3.4 times |
| 40 | 0.886 | 10 apart: 3.1 times |

With `draws-per-second = 40` and 160 samples a second the shares were the same. A larger network hides less by chance: the test gives 0.68 for rounds of 40 among 10,000 prefixes.

## Cause

A client goes through the view in about 420 samples, which is 20 rounds only if they have 20 peers. Twenty rounds of 40 take 800 samples in 10 s, and the view has only 420 seats and 200 new ones in that time.

## What was tried

No order of dealing can mend it. It takes more slots, and so more draws or older peers. That was not built.

A second reader found that the count of seats rules out only rounds of over 28 at the default rate. So a seat now rests for 20 of its client's rounds, up to 504 samples. That gains only a point. Among 10,000 modelled prefixes:

| Round | 22 | 24 | 26 | 28 |
|---|---|---|---|---|
| Before | 0.988 | 0.945 | 0.893 | 0.849 |
| A longer rest (the real code) | 0.990 | 0.955 | 0.905 | 0.856 |
| And rested seats always first | 0.995 | 0.962 | 0.903 | 0.857 |

At 80 samples a second each seat must give four on average, and a tenure has room for no fifth that is 20 such rounds on. So nothing makes up for a seat that is empty or gives only three, except a repeat. With 2.5% fewer draws, rounds of 24 met 0.944 under both rules.

## Test

`TestRoundsAreIndependentHoweverTheyAreAsked`.
