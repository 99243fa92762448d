# A killed `network rotate` leaves a key without its `.pub`

Fixed. A lead from a tester of the operator's tools.

## How it showed

Killed as it opened the second file, `rotate --timer t2.key` left only `t2.key`. A repeat published the change, and made no `t2.pub`. `network init` has the same code.

## Cause

The public half was written only along with a new key.

## Fix

A `NAME.key` that is listed or added gets its `NAME.pub` if that is missing or empty. And a `.pub` that is in the way now stops the command before the key is made. The key used to be made and removed again, and a kill between the two left halves that did not match.

## Tests

`TestARepeatGivesAKeyItsMissingPublicHalf` and `TestNoKeyIsWrittenBesideThePublicHalfOfAnother`.

## Cost

A key from `keygen` gains a `.pub` too, if its folder can be written.
