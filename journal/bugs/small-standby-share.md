# Among ten prefixes, standby gives attackers 13.3%

Fixed. Found by a tester of the record, on real daemons.

## How it showed

With the honest nodes on standby, an attacker in one prefix of ten got 13.3% of the samples, where 12.5% is promised. The modelled network gave 13.5%, and 13.0% among twenty.

## Cause

The draws owed seats for half a prefix less than the node requires, which is 7.5 for 8.

## Fix

They owe them for all that it requires. The modelled shares are 12.6% and 12.5%.

## Test

`TestStandbyGivesAttackersOnlyAnEighthOfASmallNetwork`.

## Cost

Where standby takes exactly what the floor can spare, the account has no slack, so chance now and then seats a peer on standby.
