# A thief's spelling of the keys blocks their change

Fixed. Found by a tester of the operator's tools.

## How it showed

A stolen timer's key signed the same publishers with thousands of line breaks in their base64. `network rotate` then made a file that was too large, and `--remove` found no key.

## Cause

Nodes compare keys by their bytes, and the command copied and compared their texts.

## Fix

The commands spell every key one way as they read it.

## Tests

`TestAThiefsSpellingOfTheKeysPreventsNoChange`.

## Cost

None.
