# After a step of the date, rounds are filled up with expired peers

Fixed. Found by a tester who checked a record against the promises.

## How it showed

Four of 24 nodes were on standby, and rounds asked for 22 prefixes. After a step of 7 s, 41 of 723 streamed rounds had a peer that expired before it was due. The oldest was 33 s old.

## Cause

The step ended old seats, but spares are kept apart. They also outlasted a cut, though those from just before its notice are mostly attackers.

## Fix

[One rule](../../ages.md#the-rule) ends both before every round. A new proof drops the spares from the cut.

Shorter seats showed an older weakness. At 320 draws a second the 420 places for spares filled within 7 s, so that all began and ended together, and a round was refused in the gap. Only a fifth of them may now be waiting.

## Tests

`TestAStepOfTheDateEndsOldSparesToo`, `TestNoSpareOutlastsACut` and `TestStandbyCausesNoRefusal`.
