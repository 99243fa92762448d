# A replayed block comes with the newest handover's serial

Fixed. Found by a second reader of [crash-skips-execute](crash-skips-execute.md).

## How it showed

An application that had lost its state was given the serial 1 with a block from before the first handover.

## Cause

The store has only the present list of signers.

## Fix

After a handover, a replay of several blocks follows the lists from the genesis file on.

## Tests

`TestAReplayedBlockComesWithTheSerialOfItsOwnHeight`.

## Cost

Such a start reads the whole chain. One that repeats only the last block does not.
