# A node never trades a half signed copy for the whole one

Fixed. Found by a tester of the operator's tools.

## How it showed

Volunteers installed a cure that had lost its last line. Once the publisher's node had stopped, a late node refused every peer's copy, and stayed halted.

## Cause

Both copies have one edition, so the nodes seemed to agree.

## Fix

A node whose newest file lacks signatures asks peers of its version for theirs. It checks the digest before it parses one.

## Tests

`TestANodeTradesACopyThatLacksASignatureForAWholeOne`.

## Cost

One transfer in 2 s, for as long as no peer has a whole copy.
