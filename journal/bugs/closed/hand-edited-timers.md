# A rotation that was edited in by hand can be published

Fixed. Found by a tester of the operator's tools.

## How it showed

The first file, with `rotation = 2` edited in, was forced on a node that had missed the real change. It then refused the network's files.

## Cause

Later settings may stand in for a change that a peer lacks, and `publish` shared that rule.

## Fix

Once a node has a rotation, `publish` raises it only by a change with a proposal, even with force.

## Tests

`TestNoPublicationRaisesTheRotationWithoutAProposal`.

## Cost

A late node must get the change first. Installing such a file by hand is still possible.
