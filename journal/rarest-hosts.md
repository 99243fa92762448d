# Why a small crowd's rarest hosts lost a tenth of their samples

## Problem

Since [seats have no owner](seats-have-no-owner.md), the hosts of a crowd that have a place in no memory got fewer samples than in 0.8.2. [The first figures](seeded-tests.md) were of 8 seeds, and within three standard errors. On 20 fresh ones the loss was plain.

## Cause

Such hosts sit only by contests, which pass on a seat after its first quarter. In a network of 11 prefixes a round spends three seats for each peer, and the first seat of a prefix gives the peer. A shortcut let a lone user take every new seat before any rested one, where 0.8.2 took only a hand. So more samples went to seats that still had the host that was drawn.

| 34 hosts in one prefix, beside 10 others | 0.8.2 | With the shortcut | Without it |
|---|---|---|---|
| Samples from a seat's first quarter | 46% | 59% | 46% |
| The rarest host's share of an even part | 0.101 ± 0.002 | 0.088 ± 0.002 | 0.097 ± 0.003 |
| The mean of the four rarest | 0.111 ± 0.002 | 0.098 ± 0.001 | 0.108 ± 0.002 |

The first row is of one seed, and the last column's others of 8. The shortcut is deleted, so one rule now serves any number of users. A search of the history was slow and noisy, and found the commit only after the first row had shown the cause.

## The count in a refusal

`TestRefusalQuotesACountUnderWhatItNeeds` had been loosened over another untraced change: of 12 prefixes that were left, a node once counted 3. That is gone since the gate was rebuilt, and was not traced. Over 600 cuts on fresh seeds, the lowest count of each was 10.73 ± 0.04 on average, and 10.81 ± 0.04 in 0.8.2. It was under 8 in 5 cuts and in 2, and at worst 6 and 7. So 0.8.2's test, which forbade that in 15 cuts, passed by its seed.
