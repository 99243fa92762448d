# An escaped value in a merger stops every `network` command

Fixed before it was released. Found by a tester of [signed files](../../files-at-once.md).

## How it showed

A timer's thief named a map by the mark of a secret key, spelt with a TOML escape, and had nodes merge that file. `rotate --from --force` failed, and 12 of 12 nodes went on obeying him.

## Cause

The merger's text had the value without its escape, and no such text is read. [The earlier fix](merger-blocks-rotate.md) did not check what it wrote.

## Fix

A node parses a merger's text before it hands that out. If that fails for any reason, it hands out the newest signed file, which has the keys in force.

## Tests

`TestNoValueInAMergerPreventsAChangeOfKeys`.

## Cost

`network show` then lacks the merged settings, until `rotate --from` replaces them.
