# A gossip neighbour can change its ID until it is in the mesh

Fixed. A lead from a tester of the connectors.

## How it showed

Three neighbours in four are in the mesh, and one can tell whether it is, since it is then sent blocks unasked. In a test, the neighbour that was left out got in with its seventh ID. By arithmetic, attackers with a tenth of the slots could have 13% of a mesh.

## Cause

The secret order that chooses the mesh was of peer IDs, which cost nothing.

## Fix

It is of the neighbours' prefixes.

## Test

`TestANeighbourCannotEnterTheMeshByChangingItsHostOrID`.
