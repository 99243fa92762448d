# In a change that brings in a family, late volunteers halt the others

Fixed. Found by a tester of the operator's tools.

## How it showed

A network of 20 changed from IPv4 to IPv6, and seven had not installed the file. The other 13 found 12 prefixes, and none served.

## Cause

A node without a floor kept its former family, so nobody could find it in the new one.

## Fix

While it is barred for its family, it takes part in both. It gives no samples, so a signed file still can't choose the family of any. It keeps and states no size meanwhile.

It could have taken only the network's family. But after a wrong file it would then have no peers, and its publisher no count by which to judge the cure.

## Tests

`TestALateVolunteerTakesPartInBothFamiliesAndKeepsHisUnit` and `TestLateVolunteersCountInTheFamilyThatTheNetworkChangesTo`. Among 60 modelled hosts with 20 late, the others served after 4 and 11 s.

## Cost

Late nodes of 0.9.1 are still lost to the new family.
