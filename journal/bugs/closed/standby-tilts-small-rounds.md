# Among peers on standby, small rounds between large ones favour attackers

Fixed. Found by a tester of the record, on real daemons.

## How it showed

With 27 of 30 nodes on standby, single samples taken between rounds of 20 were 17% hostile, though the share of all samples held. The modelled network gave 14 to 17%, among 20 to 400 prefixes.

## Cause

Attackers never go on standby, so each of their prefixes holds more seats than another. A large round passed over a seat whose prefix it already had, and brought that seat back within half a view. So their seats came up more often, and a small round, which meets no prefix twice, took them all.

## Fix

A seat that is passed over has had its turn, so who holds it no longer moves its turns. The modelled single samples are 11.9 to 13.1% hostile, where 12.5% is due, give or take 0.4. On 27 real daemons they fell from 16.4% to 12.7%, of 9,700.

## Test

`TestLargeRoundsLeaveNoBiasToSmallOnes`.
