# Among ten prefixes, standby gives attackers 13.3%

Fixed. Found by a tester of the record, on real daemons.

## How it showed

With the honest nodes on standby, an attacker in one prefix of ten got 13.3% of the samples, where 12.5% is promised. The modelled network gave 13.5%, and 13.0% among twenty.

## Cause

The draws owed seats for half a prefix less than the node requires, which is 7.5 for 8.

## Fix

They owe them for all that it requires, whenever their debt is near its limit, which is whenever standby takes more than can be spared. Both modelled shares are then 12.5%, give or take 0.1. On nine real daemons the share fell from 13.3% to 12.5%, of 86,400 samples.

No slack at all was tried first ("Keep standby from tilting small rounds and small networks"). Where standby took exactly what could be spared, chance then seated the idle node for 1.6% of the samples. So a fortieth of the requirement is still let off while the debt is low.

That fortieth was at first let off for good. With one of eight active prefixes on standby for a fifth of its answers, each of the others got 12.7% in the model. It is now a loan of at most 150 seats, which later draws repay. Over an hour they get 12.54%.

## Tests

`TestStandbyGivesAttackersOnlyAnEighthOfASmallNetwork` and `TestStandbyThatTakesALittleTooMuchIsNotLetOffForGood`.

## Cost

While the loan is taken, which lasts five minutes at the fastest, attackers can still get 12.8%. An exact fit among twenty prefixes has less slack than it had, so chance can seat a peer on standby. By arithmetic, any exact fit now and then uses up the loan by chance after some hours, with the same result.
