# A thief's `shrunk-at` outlasts new keys after `ignore-publishers`

Fixed. Found by a tester of the operator's tools.

## How it showed

A thief published `shrunk-at = 1000`. Three of 20 daemons restarted with `ignore-publishers`, and then with new keys and without it. After a later loss they took the cure, with `shrunk-at = 3`, and went on refusing, in three runs of three. The others served.

## Cause

`keeper.New` finds a word disowned only by the kept files, and not under `ignore-publishers`. That run overwrites those files, and the saved memory keeps the thief's number.

## Fix

A run that ignores publishers leaves their later files on the disk, which also keeps their changes of keys. Each start judges those by the local file, with the setting or without. All three daemons then served after the cure.

## Test

`TestARunThatIgnoresPublishersLeavesTheKeptFiles`.

## Cost

A node that gets new keys by `reload` while it ignores publishers drops the thief's number only at its next start.
