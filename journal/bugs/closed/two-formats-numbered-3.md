# A memory of 32f5efc was taken for damaged

Fixed. Found by running real networks of nine earlier commits, and comparing what each had stored, as its own code reads it, with what today's reads. The other eight agreed.

The node kept its key, but set its memory aside and joined afresh. So it lost its usual size, and needed a live seed. The builds of af14a98, dc743fb and 2c504bc do the same.

## Cause

945b44b put 8 more bytes into the head of format 3 without a new number, and wrote the format's fixture again. So the test of old formats went on passing.

## Fix

A file of format 3 whose hosts don't parse after the longer head is read with the shorter. A list that is entered 8 bytes late would have to meet a 4 or a 6 at every step, and end exactly with the file. If one did, its hosts would still be spot-checked like any saved memory's. A fixture is now added for each layout, and never replaced.

## Tests

`TestFormats2To5OpenWhole` has the fixture of 32f5efc again, and failed on it before the fix.
