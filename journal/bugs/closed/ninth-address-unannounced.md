# A host's ninth address is not announced

Fixed. A tester of homes saw it by reading. It was shown only in a model.

## Cause

A node kept track of eight local addresses. Linux can hold sixteen of IPv6 on one interface, and sends from the newest.

## Fix

It keeps 36.

## Test

`TestTheNewestOfManyTemporaryAddressesIsAnnounced`.
