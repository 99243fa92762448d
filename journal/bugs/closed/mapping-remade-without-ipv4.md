# A node that uses only IPv6 remakes its port mappings every minute

Fixed. A tester of homes saw it by reading. It was shown only in a model.

## Cause

No peer tries the IPv4 mapping of such a node, so it seemed dead. All the mappings were then removed and made again, the service's too.

## Fix

Only a node that calls IPv4 peers can find its mapping dead.

## Test

`TestAMappingIsNotRemadeWhereIPv4IsNotUsed`.
