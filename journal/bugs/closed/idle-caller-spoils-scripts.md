# One idle caller takes a script's independence away

Fixed. Found by a tester of the clients.

## How it showed

Beside a program that had called once and kept its connection, 20 rounds of a script met 73% as many peers as independent draws.

## Cause

A new caller borrows the dealing history of its more general names, up to "anyone". The idle program held that one. Each call of the script found it in use, and got a fresh history that only its own connection was known by.

## Fix

The fresh history goes to all of the caller's names, so its next call finds it. `users.find` is now one loop.

## Test

`TestAnIdleCallerCostsAScriptNothing`, with the idle caller a stranger, in the same session, and a child of the script.

## Cost

None.
