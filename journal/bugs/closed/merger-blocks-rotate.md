# An unknown key in a merger stops every `network` command

Fixed before it was released. Found by a tester of [merged files](../../files-at-once.md).

## How it showed

A stolen timer's key signed a file with an unknown key, which nodes merged with the one before. `rotate --from --force` then failed.

## Cause

A merger's text is not signed, and only signed files may have unknown keys.

## Fix

Such a merger's text is written afresh from its settings.

## Tests

`TestTheCommandsCanReadAMergerOfAnyFiles`.

## Cost

That text has no comments.
