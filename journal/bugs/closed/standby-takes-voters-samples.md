# Hosts on standby take a voter's samples

Fixed. Found by a tester of serving.

## How it showed

A prefix's only voter, beside three hosts on standby, got 28% of a lone voter's samples. It now gets 103%. One whose answers took 2 s got none, and now gets all.

## Cause

A draw ended at its first answer. If that was on standby the whole prefix was passed over, though the memory held its voter.

## Fix

An answer on standby is kept while the prefix's other hosts are asked, up to a second before the seat starts. It wins only if none of them votes. The count of live prefixes still goes by the first answer.

## Tests

`TestFakesOnStandbyTakeNoDrawOfARememberedVolunteer` now wants 85% of the prefix's share, where it wanted 23%.

## Cost

Up to four challenges for a draw of a prefix whose hosts are all on standby. A node's first view still takes the first answer, so that its start is no slower.

## What failed

At first a prefix that had found a voter opened no contest for the places on standby. Its other voters then waited up to 208 s in `TestVotersAmongManyOnStandbyGetMostOfTheirPrefixsShare`.

## Fakes that vote

The slow voter was one half of K70. The other is that voting fakes in a node's /16 take up to 99% of its samples, which is the promise and no bug: a prefix's hosts divide one share, half by /24 and half by host. They complete the same handshakes, so a rule that favoured the node would favour any one of them as much. Beside up to 20,400 of them a tester's nodes were still sampled at least every 13 s.
