# Just over 1,024 prefixes, a port that is forwarded late is not noticed

Fixed. Found by a tester of homes.

## How it showed

Among 1,100 prefixes, 4 of 4 homes were unannounced two minutes after their ports were forwarded. Among peers that knock they now take 1 to 3 s.

## Cause

Nobody knocked at that size, and the node had already called every peer.

## Fix

[Knocks in every small network](../../knocks.md).

## Tests

`TestAHomeIsAnnouncedJustWhileItsPortIsOpenInAnyHistory`, a seeded property.

## Cost

The peers must have upgraded. The tester's script as written plays peers of 0.7.1, among which the two states of the port give the same packets.
