# New keys bring back the sizes from before an accepted loss

Fixed. Found by a tester of the operator's tools.

## How it showed

13 of 30 nodes left, and the publishers accepted that. Later they made a new first file, with new keys. None of the 17 served: each had the usual size 29 again. `rotate --from` did the same after a thief had used up the serials.

## Cause

A size that is set aside is kept, and judged by serials and `shrunk-at`. A new series has neither of the old one's.

## Fix

When a file has a later date and yet a lower serial, or is a first file, the node first settles its sizes at what they counted for under the last word that it had (`Usual.carryOver`). So new keys neither raise nor lower a size. An older file of the same series has an earlier date, and settles nothing.

| Option | Verdict |
|---|---|
| A first file sets all sizes aside | `network init` has no node to doubt its floor, and in a cut it would take the node's last defence |
| A first file says `shrunk-at = 1` | The same, and the next first file would say nothing new |
| Each size names its series | The surest, but it needs a name in every file and a new format of the memory |

## Tests

`TestNewKeysNeitherReviveASizeNorLowerOne` and `TestAnOlderFileOfTheSameSeriesSettlesNoSize`.

## Cost

Sizes that a thief of most keys has set aside no longer return with the new keys. The node has those that it has seen since.

A node that was off from before the loss until after the new keys has never had the publishers' word, and keeps its old size until they accept a loss again. So does one that was off until the new serials had passed the old.
