# The upgrade halts a network that has a map and many small providers

Fixed by [a quota for each AS](../../as-quota.md), under which such a network counts 97 to 100 of 100 /16s again. No usual size is converted any more. What follows is about the buckets that it replaced. Found by a tester of the fix of [cloud-escapes-cap](cloud-escapes-cap.md), whose old bug was worse.

## How it showed

40 daemons of b4fec10, each in a random route of the real map, had that map and a usual size of 39. Upgraded, they counted 28, and all refused. With a floor of 22 published first, 39 refused. Without a map all served.

## Cause

b4fec10 split a range among its providers, and so counted more prefixes. Both the floor and the usual size that it saved are in that unit. Its memory has no weight, so the size was not converted.

## What is mended

A node with a map works out what b4fec10 counted for the saved hosts, under the saved floor, and converts the size as at a new map. The memory does not say whether the node had the map, or which hosts were live. It takes both for true, which errs high. The tester's daemons now count 30 or 31. With a floor of 24 published first, all 40 served after the upgrade.

A tester of the operator's tools then followed the changelog's step for one address family, with 174 daemons. Its floor of 82 lowered the cap from 3 to 2, and so the count from 103 to 69. Its `--force` also overrode the warning of a halt, and none served after the upgrade. The step now has `publish` judge the floor first. That wording has not been run on daemons.

## What is left

The floor is the publishers' word, and a new node has no hosts to convert it by. A node that lowered it by the hosts that it hears of would let liars choose its floor. Counting as b4fec10 did [gives ten /16s 40%](k6-shared-prefixes.md). So the floor must be published first, as the changelog says. A node that gets its first map with the upgrade, or whose memory is over a fifth dead, can still need `reset-reach`.

## Tests

`TestOnTheRealMapANetworkAtHostingProvidersMeetsAnyEarlierRightFloor`.
