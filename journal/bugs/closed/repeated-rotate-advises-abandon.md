# A repeated `network rotate` advises abandoning a complete change

Fixed. Found by a tester of the operator's tools.

## How it showed

After a change that was complete but not published, the same command suggested `--abandon`.

## Cause

The keys' records were consulted before the saved change.

## Fix

The command looks for that first.

## Tests

`TestARepeatedChangeIsNotAdvisedToAbandonTheCompleteOne`.

## Cost

None.
