# Without an AS map, four cloud ranges get 22%

Fixed for a new network, whose first file must [name a map or say "none"](../../as-quota.md#a-network-must-choose). Since 0.8.0 no public node starts, reloads or drops its map unless its settings make that choice, and the census's warning has gone (`TestAPublicNodeRunsWithoutAMapOnlyIfToldTo`). One that is told "none" still gives this attacker 22%. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

An attacker rented one address in each /16 of four /10s, among 1,000 honest prefixes, and drew 22%.

## Cause

Each /16 is a prefix, and the map is off by default.

## What was tried

A cap on each /10, like that on an AS, was built in "Try a cap on each /10 for nodes without a map". Two daemons ran for 2 minutes against each layout. The tester's attacker drew 7.2%. The same 256 addresses, eight to a /10, drew 21.6%, and Amazon alone has that many in more blocks.

The Ethereum data has only counts for each /16, and not where they lie. So networks of its shape were placed at random among the routed /16s of the asmap-data map of 2025-12-04, with none or 30% of them in eight clouds' ASes. These are expected counts for one placement:

| Honest /16s | Their count falls by |
|---|---|
| 80 | 1.9 to 6.9% |
| 400 to 3,089 | 3.0 to 4.3% |
| 6,125 | 0, since the cap is over a /10's 64 and does nothing |

So wherever the cap acts, it takes a sixth of the margin of every floor in use, honest /16s no longer have equal chances, and nodes of two releases count differently. An attacker evades it at no cost. It was taken out again. Scattered /16s of one provider look like as many providers, so only a map can help.

## Tests

`TestSignMakesANewPublicNetworkChooseAMap`, `TestANodeStartsOnlyWithTheMapThatItsFileNames`, `TestTheCensusTellsAPublicNetworkThatHasChosenNoMapWhatIsAtStake` and `TestACloudGetsUnder4PercentOfRoundsOfAnySizeFromTheFirstOn`.
