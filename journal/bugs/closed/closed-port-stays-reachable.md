# "Reachable" follows a node to a closed NAT

Fixed. Found by a tester of homes.

## How it showed

Among 3,500 prefixes, a node that had been carried to a closed NAT, and one that had lost its forwarded port, said reachable after 200 s, and announced themselves each second. Among peers that knock, both now say unreachable and announce nothing.

## Cause

One stranger counted for good under 4,096 prefixes.

## Fix

[Knocks in every small network](../../knocks.md).

## Tests

`TestAHomeIsAnnouncedJustWhileItsPortIsOpenInAnyHistory`, a seeded property, and `TestAmongEarlierReleasesAnOpenHomeOutlastsAGrowthAndAClosedOneIsNotCalledReachable`.

## Cost

Among peers of 0.7.1 such a node says "not known", and still announces itself.
