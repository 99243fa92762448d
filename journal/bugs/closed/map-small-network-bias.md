# With a map, a counted tenth of a small network passes 15%

Fixed. Found by a tester of serving.

## How it showed

Five hostile providers counted for 9.9% beside 59 honest prefixes. In a loss of a quarter they were due 13.1%, and got 15.3% of rounds of 20, and 17.5% of rounds of 40. With honest providers at their cap it was scattered attackers who gained.

## Cause

A round drops a pick that repeats a prefix. Lone prefixes repeat often, and a cloud's hardly ever. The only check was the cap, rounded to a whole number, so one kind of provider or the other gained.

## Fix

`quota.Portion` drops a provider's picks as often as those of as many lone prefixes would repeat. Each round rounds the cap C up or down by lot, to K. A provider that has N peers in it, whose prefixes weigh S, gets one more with the chance (K − N) / (C − S). So its mean grows as that of C lone prefixes does, at every size of round. `MinDistinct` and the verified prefixes of `status` go by the cap rounded down, which every round has room for. That also ends a count of 69 for 65.5 in `status`, and a quadratic search there.

## Tests

`TestAProviderWeighsTheSameInTheCountAndInRoundsOfAnySize` has 13 networks of 9 to 500, each whole, in a loss and with standby, in rounds of 8 to 1,000. Nearly all get within 5% of what is due.

## Cost

A round that is about as large as its network has fewer distinct peers, and a `MinDistinct` near that size is refused sooner.

## What failed, and what is left

A second pass, to fill a short round from the dropped seats, would by arithmetic give a cloud a fifth more in rounds of 1,000, so there is none. A provider that is just over its cap, as with two prefixes under 1.5, would need a chance over 1, and loses up to 3% of its share.
