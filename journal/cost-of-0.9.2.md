# What the first fixes of 0.9.2 cost

0.9.1 (eae55c50) and 8ff95d86 ran in turn, three times each, on 32 idle cores: `DURATION=45s bench/costs vote-day flood-day calm-day vote-24 flood-24`. The host's speed drifted by a tenth.

| CPU for each, µs | 0.9.1 | 8ff95d86 | Medians' share | Packets out a second |
|---|---|---|---|---|
| Vote, among 12,000 prefixes | 74.3, 71.5, 66.0 | 78.5, 73.0, 77.1 | 1.08 | 211; 210 |
| Sample, under the flood | 29.9, 28.7, 28.0 | 30.7, 29.9, 31.4 | 1.07 | 87; 92 |
| Sample, with no flood | 18.5, 17.8, 16.3 | 19.1, 18.9, 20.1 | 1.07 | 48; 53 |
| Vote, among 24 prefixes | 82.8, 76.5, 67.2 | 81.4, 81.4, 83.8 | 1.06 | 218; 219 |
| Sample among 24, under the flood | 64.4, 61.7, 56.7 | 61.6, 61.2, 62.4 | 1.00 | 118; 122 |

The worst pair was the third, at 1.10 to 1.25.

The changes were not timed apart. A sampler's tenth more packets are [the margin for freezes](ages.md). [The quicker median poll](hash-chains.md#without-the-longer-allowance) had cost votes 3 to 8% before these fixes, and [letting routers cut packets](bugs/closed/locked-mtu-loses-packets.md) about 1.5%.

A loss costs far more than it did: see [independent draws](independent-draws.md#what-it-costs).
