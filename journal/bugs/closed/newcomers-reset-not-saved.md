# A newcomer's `reset-reach` succeeds without being saved

Fixed. Found by a tester of the operator's tools.

## How it showed

Three newcomers were warned in a halt. `reset-reach` succeeded and wrote nothing. They were stopped or killed 2 s later, before they served, and all three refused 80 s after the restart.

## Cause

A node that has never served saves no memory, since half a crawl may be all attackers. That left nothing to correct when a reset only forgot the usual size. But a reset now also outranks warnings, and the memory holds that.

## Fix

Such a node saves the word, in a memory without hosts. So does one that got its word by a reload. A later run that finds no hosts still saves none until it has served.

## Tests

`TestANewcomersWordOutlastsARestart` and `TestAWordWithoutHostsLetsNoLaterRunSaveHalfACrawl`. `TestAChangeInTheFirstStepThatServesIsSaved` had wanted no file from a node that has not served. It now wants the word and no hosts.

## Cost

A newcomer with a full disk can't be reset either.
