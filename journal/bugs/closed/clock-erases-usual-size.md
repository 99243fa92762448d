# A clock that is ahead for two seconds wears the usual size down

Fixed. Found by a review, and shown by a tester of losses.

## How it showed

Among 1,000 prefixes, under an unconfirmed floor of 450, a node restarted with its clock three days ahead. Its usual size fell to 545, and in a cut to 55% it served 18% hostile samples.

## Cause

A start took the time off from one reading of the wall clock, and faded the saved sizes by it.

## Fix

Sizes do not fade while a node is off or paused. A confirmation already deals with a network that has really shrunk.

## Tests

`TestShortRunsUnderWrongClocksChangeNoLaterRequirement` restarts under random errors of up to 500 days, and `TestNoDowntimeLowersTheUsualSize` does so on a real disk. The tester's script passes.

## Cost

A node that was off while its network shrank by over a fifth refuses until a floor is confirmed, or `reset-reach` is run. Those that stayed on needed the same.
