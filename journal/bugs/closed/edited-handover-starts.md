# An edited signed file starts a node, if its signers are not on its own list

Fixed in 5fedefe. Found by a tester of the operator's tools.

## How it showed

Alice signed a file that named only Dave. With its serial and floor edited, it started a node, which showed it as signed.

## Cause

Only the keys that a file names were checked, and none of them having signed was no fault.

## Fix

`File.CheckInstall`, at a start and at a reload, demands one signature that fits: of a key that the file names, or that a kept file names. A file that the node has kept itself passes too, so no running node is stopped by the upgrade.

## Test

`TestOnlyASignatureThatFitsInstallsASignedFile` and `TestAnEditedHandoverNeitherStartsNorReloads`.

## Cost

A new node can start from a pure handover only if that has [a checksum](handover-needs-kept-files.md).

## Not taken

Checking against the kept keys alone would leave every new node open to the edit.
