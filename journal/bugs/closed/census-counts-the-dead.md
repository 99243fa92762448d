# In a halt, an exact census counts killed nodes for minutes

Fixed. Found by a tester who kept a record of faults.

## How it showed

Three minutes after a loss, a third of the censuses said 30 or 31 ± 0 for 29.

## Cause

An extra draw used an answer from before the death again, and so came after the draw that missed. The prefix was never drawn again.

## Fix

An answered draw counts only if it began over 6 s after the prefix's last miss.

## Tests

`TestAnAnswerThatIsUsedAgainBringsNoDeadPrefixBack`.

## Cost

A live prefix that loses a draw is left out for 6 s longer.

## What failed

That alone left 3 of 20 wrong, since a miss can lie before the run of draws that is counted, or be no draw at all. So an exact count also uses only the latest 14 answers for each prefix. `TestAPrefixThatIsNoLongerDrawnIsNotCounted` shows it.

Beside a capped provider the dead stayed in the list, so a tester of maps saw a loss called a split. They are now dropped there too (`TestACappedProviderDoesNotKeepTheDeadInTheList`).
