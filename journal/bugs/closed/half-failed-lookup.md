# A look-up that fails only for A makes a node disown its IPv4 address

Fixed. Found by a tester of homes.

## How it showed

The resolver gave SERVFAIL for A, and answered for AAAA. The home's only open address was returned 0 times in 125 s. Now it is returned as often as a public node's, and the log names the fault.

## Cause

Go's resolver returns the half that worked, with no error.

## Fix

A family that vanishes from an answer is asked for by itself. Unless that says that there is no record, its last addresses stay. Seeds' names get the same.

## Tests

`TestAFamilyWhoseLookUpFailsKeepsItsAddressUntilItsRecordIsGone`.

## Cost

One more question while a family fails. A family that has failed since the node's start is not noticed, but the node then learns its IPv4 address from its peers.

## What failed

The second answer was first taken whole. A tester showed that it can come from a wildcard in a search domain, so that the node advertised another host. It can now only confirm an address that the name had: `TestTheSecondQuestionBringsNoNewAddress`.
