# One node on standby halts every caller that sets MinDistinct

Fixed in d54bf0f. Found by a tester of the polls.

## How it showed

Of 21 nodes one went on standby, and no poll of 20 distinct peers was served again.

## Cause

A winner on standby was thrown away as far as the floor could spare it, and the floor knows nothing of what a caller needs.

## Fix

Such a winner is kept as a spare, for the times that its seat would have had. Spares fill up only a round that would otherwise be refused, and such a round already holds every seated prefix. All polls were then served.

## Test

`TestStandbyCausesNoRefusal`.

## Cost

A caller that needs nearly the whole network polls nodes on standby. A node keeps up to 420 spares.
