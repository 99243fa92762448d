# An older draft passes `publishers-at`

Fixed; no release had it. Found by a tester of the operator's tools. It came with "Judge a list of publishers by what it undoes where publishers-at can't tell".

## How it showed

Under b4fec10, file 2 replaced carol's key by dave's. This release then signed file 3, which replaced dave's by erin's and had `publishers-at = 3`. A publisher who still had b4fec10 released her copy of file 1 as serial 4. All 10 upgraded daemons took it and obeyed carol again, in two runs of two. They refused her copy of file 2, and before that commit they refused both.

## Cause

`admitList` lets a file of the fifth release pass if it undoes no sealed change. File 2 is not sealed, so its change is skipped, although the file in force has `publishers-at`.

## Fix

Such a file passes only if the chain starts at serial 1, and the file undoes no change at all. The same goes for a rival of the serial in force that has no `publishers-at`. All ten daemons then refused the draft.

## Test

`TestPublishersAtGuardsAnEarlierChangeToo`.

## Cost

More newcomers [miss an honest change](upgrade-undoes-key-change.md) that the fifth release has signed, as they did before that commit.
