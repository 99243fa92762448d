# Validators that came back at new addresses halted the example chain

Fixed. Found by a tester of the chain, in the fix of [split-through-prefixes](split-through-prefixes.md).

## How it showed

On real processes, 24 validators were killed, and 21 came back with their disks at another address of the same /16. No block became final in 200 s, nor after one more restart.

## Cause

The roll knew a host only by its address. So each prefix seemed to have two, of which one was silent.

## Fix

An entry also has the node's ID, which the sampler has verified. A vote with that ID from elsewhere in the prefix replaces the entry. The same run now goes on 21 s after the restart.

## Test

`TestANodeThatMovesTakesItsOwnPlaceAndNobodyElses`.

## Cost

A host with both a new address and a new ID is another host, and [the old one is missed](split-in-stages.md). Hosts of one prefix that share a copied ID count as one.
