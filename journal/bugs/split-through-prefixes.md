# A split that runs through the prefixes forks the example chain

Open. Found by a tester of the connectors.

## How it showed

On real processes, with default settings, the right floor and no liar. 24 prefixes had two validators each, in different /24s. For 30 s the packets between two halves were dropped, with one validator of each prefix in either half. All 24 of each half finalised blocks of their own, in two runs of two. When the same validators were split evenly between the prefixes, none did.

## Cause

The floor and `backing.Count` both count prefixes, and each half has all of them. So no node refuses, and nine tenths of the required prefixes vote for each half's block. The argument in `backing` assumes that a prefix is on one side. Snowball and `voter.py` count in the same way, and were not run.

## Fix

None yet.

## Test

`TestBothSidesOfASplitThroughThePrefixesHaveEnough`.
