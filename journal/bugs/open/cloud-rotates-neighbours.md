# A cloud that shows its prefixes in turn passes its cap among neighbours

Open. It was once called fixed, but only the promise had changed. What holds is that with a map an AS has at most one of 8 slots, two of 24, three of 48 and four of 64. The manual had promised the cap of its AS, which holds only for samples. The rule has not changed.

`TestACloudThatShowsItsPrefixesInTurnHasAtMostFourNeighbours` asserts all four limits, after each of 64 changes of the cloud's prefixes.

The quota of an AS counts the prefixes that it shows at one time, but a slot's seed ranks all that it shows in 64 minutes.

Beside 1,000 honest prefixes, a cloud with a cap of 2% showed 20 fresh prefixes every 70 s. Over 75 minutes it held 3.1 to 7.7% of 16 slots, on five seeds.

## What was done

The limit was one slot in eight. It is now one of 8, two of 24, three of 48 and four of 64, which an honest AS at its cap seldom passes by chance.

| Rule | The cloud's share of 64 slots | A tenth at lone providers, beside 45 honest ASes at their cap |
|---|---|---|
| One in eight | 5.2% | 10.6% |
| **At most four** | 3.0% | 10.7% |
| Each AS has only as many ranks as its cap, and a hash gives each prefix one (836f8bbe) | 1.8% | 14.3% |

The first column is one run, and the second 60 nodes, ± 0.5.

## What failed, and what is left

The last row ends the bug, but honest prefixes then share ranks, and the loss goes to attackers who need no cloud and trade nothing.

Dealing the ranks so that proven prefixes never share one would avoid that loss, and dead names could not move them. It was not built, since a prefix must then take its rank from one AS, and many /16s have several. If its hosts decide which, liars get a new rank for each AS there. If the map decides, a cloud rotates through the /16s of which it has only a part. [Two other rules](../../neighbours.md#a-second-reading) were reasoned about.

Readers of 16 slots or fewer gain nothing from the new limit.

## Tests

`TestACloudThatShowsItsPrefixesInTurnHasAtMostFourNeighbours` shows it, and `TestLoneAttackersBesideProvidersAtTheirCapHaveATenthOfTheNeighbours` guards the other side.
