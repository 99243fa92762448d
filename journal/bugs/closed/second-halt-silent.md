# The example chain did not log a second halt

Fixed; no release had it. Found as a lead by a reader of the chain, and shown on real processes by a tester of the clients.

## How it showed

A validator logged why it waited in a first halt, and nothing in later ones with the same reason. If a poll fell short now and then, it did not log the first either.

## Cause

It logged a reason only if that differed from the last one of its whole run. And it found hosts to be away only after an unbroken streak of two minutes.

## Fix

It forgets the reason when a block becomes final, or when it has joined and has none. The two minutes need not be in a row.

## Test

`TestEachHaltIsLoggedOnce`.

## Cost

None.
