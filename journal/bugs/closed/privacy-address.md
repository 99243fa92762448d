# The one open address of an advertised name is never tried

Fixed. The case is after issue 8443 of syncthing/syncthing.

## Cause

The name had a closed IPv4 address and an open IPv6 one. The node took only the first, since peers were thought to see its IPv6 address anyway. They saw a temporary one, which was closed.

## Fix

The node tries one address of each family, and [judges each by itself](../../named-targets.md).

## Tests

`TestEachAdvertisedFamilyIsTriedAndOnlyTheOpenAddressIsReachable` and `TestStrangerAtOneLocalAddressDoesNotOpenAnother`.
