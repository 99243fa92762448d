# Open homes turn unreachable as the network grows

Fixed. Found by a tester of homes.

## How it showed

After a growth from 1,000 to 1,060 prefixes, 4 of 4 open homes said unreachable within 170 s, and stopped announcing themselves. Now none does.

## Cause

A node that had once had a knock wanted them for ever, but peers stopped at 1,024 prefixes.

## Fix

[Knocks in every small network](../../knocks.md). Among earlier releases, an old knock matters only under 1,024.

## Tests

`TestAHomeIsAnnouncedJustWhileItsPortIsOpenInAnyHistory`, a seeded property, and `TestAmongEarlierReleasesAnOpenHomeOutlastsAGrowthAndAClosedOneIsNotCalledReachable`.

## Cost

That of the knocks.
