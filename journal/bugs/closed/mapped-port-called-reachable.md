# With `port-mapping`, a closed port is called reachable

Fixed. Found by a tester of homes.

## How it showed

The router granted the mapping, and the host's firewall dropped every caller. 60 of 60 readings said reachable. Now 60 say unreachable.

## Cause

Under 4,096 prefixes a mapping that had failed its trial was called reachable.

## Fix

The router's word is never a proof, and it keeps a node announced only where [nobody knocks](../../knocks.md).

## Tests

`TestAHomeIsAnnouncedJustWhileItsPortIsOpenInAnyHistory`, a seeded property.

## Cost

Where nobody knocks, a working mapping can say "not known".
