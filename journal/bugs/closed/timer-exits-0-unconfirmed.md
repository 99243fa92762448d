# The timer exits with 0 and confirms nothing

Fixed. Found by a tester of the publishers' tools.

## How it showed

With one publisher's key of two needed, it printed a draft and succeeded.

## Cause

A draft counted as success for every command.

## Fix

`network update` without censuses exits with 2 after a draft.

## Tests

`TestTheTimerFailsIfItsKeyCanOnlyMakeADraft`.

## Cost

A person who wants such a draft gets it with that status.
