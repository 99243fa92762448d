# A restored key that belongs to root is set aside as damaged

Fixed. Found by a tester of the operator's tools.

## How it showed

The service had run once, and the real `key` was then put in with `sudo`. The node could not read it, renamed it to `key.damaged`, and went on under the throwaway key of `key.copy`.

## Cause

One copy was repaired from the other after any error.

## Fix

A copy that the node may not read stops the start, with advice. `check` says the same.

## Test

`TestAKeyOfAnotherUserIsNeverReplacedByTheOtherCopy`.

## Cost

A start now fails too if that copy holds the same key.
