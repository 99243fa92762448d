# The timer succeeds though every peer refuses its files

Fixed. Found by a tester of the operator's tools.

## How it showed

A node had a local file with another timer's key. Its timer exited with 0, and 0 of 12 peers had the confirmation.

## Cause

The timer looked only for peers with a newer file.

## Fix

It exits with 2 while the node warns that most peers have another file. A node that has merged files is exempt, since peers of 0.7.1 differ from it until the next one.

## Tests

`TestTheTimerConfirmsNothingThatPeersRefuse`.

## Cost

None. The warning takes a minute or two after a start.
