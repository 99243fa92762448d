# A network of mostly dual-stack homes does not launch

Fixed. Found by a tester of homes.

## How it showed

Of 4 public nodes and 26 homes, none served after 130 s. Now all do after 38 s.

## Cause

The canvass ended once draws were fair, on the belief that the holders could then vote. But they answered over IPv6, and so had no ballots.

## Fix

A node canvasses whenever the holders can't vote, for either reason.

## Tests

`TestAQuarterOfTheHoldersCanGiveAHomeItsAddressAndAttackersCannot`.

## Cost

Where under a fifth of the prefixes are IPv4, a home without `advertise` or `port-mapping` canvasses for ever, at about ten pings a second at most.
