# Where under a third of the prefixes are IPv4, no home learns its IPv4 address

Fixed. Found by a tester of homes.

## How it showed

With 10 IPv4 and 32 IPv6 prefixes, a forwarded address was in no sample for 150 s. Three homes now take 68 to 71 s.

## Cause

A winner needed a third of 160 holders, since attackers could have fewer by luck.

## Fix

Where that can't be had, the node pools its latest 1,600 holders, and a winner needs a fifth. That is further beyond attackers' luck than the quick vote is.

## Tests

`TestAQuarterOfTheHoldersCanGiveAHomeItsAddressAndAttackersCannot`.

## Cost

80 s at the usual rate of draws. Under a fifth nothing is learned: attackers may be all of the IPv4 holders that a node can reach, so their word can't be told from the truth.

## What failed

The first pool never filled. It took the holders of the last 1.5 s of challenges, but a draw becomes a holder after 5.5 s. The model seated them at once, and the script had passed by a lucky quick vote. A second tester found that with three homes.
