# `network rotate` keeps a stolen key, or brings back a former map

Fixed. Found by a tester of the operator's tools.

## How it showed

- `--remove carol.pub --add carol.key` succeeded in a folder that still had that key, which so stayed a publisher's.
- The manual's cure for a stolen timer's key had `--from` the launch's file, with `--force`. That brought back the launch's map, and none of 20 nodes served.
- Asked for `next-date` and given it, that command dropped the announced map in silence.

## Cause

Nothing compared the added keys with the removed. And `--force` also skipped the question which of the two files has the right unit.

## Fix

A key that is being removed can't be added, nor a timer's that the `--from` file names and the file in force does not. The question must be answered, and now covers all of an announcement. The manual no longer needs `--force` there.

## Test

`TestRotateBringsBackNeitherAKeyThatItReplacesNorAFormerUnit` and `TestAFileThatStandsInIsAskedForAllOfAnAnnouncement`.

## Cost

None. The command can't know a key that only some third file has named.
