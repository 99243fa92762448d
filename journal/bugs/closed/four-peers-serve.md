# A node serves with four verified peers, if they have IPv4 and IPv6

Fixed in d54bf0f. Found by a tester who followed the manual as a newcomer.

## How it showed

Five hosts with both families all served, with rounds of 8 prefixes and 4 IDs.

## Cause

The least number of peers was compared with prefixes only, and one node can answer in two.

## Fix

A node also refuses with `too_few_peers` while it holds under 8 keys. Keys still play no part in who is dealt, so they move no share.

## Test

`TestFewerThanEightKeysAreTooFewInAnyNumberOfPrefixes`.

## Cost

A network needs nine nodes, as the manual says, whatever their families.
