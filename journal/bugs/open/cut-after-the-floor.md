# A hand-written file that is cut after its floor passes `check`

Open, and no fix is possible. Found by [reading](../../polls-and-files-read.md).

## How it shows

An unsigned file loses whole lines at its end, such as `family`, and keeps its name and its floor. The node starts from it.

## Why no fix is possible

What is left is byte for byte a file that another network has meant, so whatever refuses one refuses the other. A mark at the end would tell them apart, but no file in use has one, and files of every release must open.

## What is caught

A signed file is refused at any cut. So is the one unsigned text that a command prints, that of a merger, whose checksum was not looked at before (`TestTheTextOfAMergerIsRefusedAtEveryCut`). A hand-written file is refused if it loses its floor, ends inside a number, or has several publishers and no `min-signatures`. The package's example ends with the floor for that reason.

## Test

`TestAHandWrittenFileIsRefusedAtEveryCut`, which is expected to fail.
