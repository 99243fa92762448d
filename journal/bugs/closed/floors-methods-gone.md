# Two methods of Floors went without an upgrade step

Fixed. Found by a tester of field cases.

## How it showed

A program that called `Floors.Check` compiled with b4fec10, and not with dc743fb.

## Cause

`Floors` had been an alias of an internal type, whose methods were thereby public. Nothing compared one release's names with the next.

## Fix

The changelog has the step. The methods stay away, since both were about the families' floors, which have no effect.

`TestEveryReleasedGoNameStaysOrIsInTheChangelog` compares the four public packages with those of five releases: each name, field and method, and the shape of its type. It found these two and no others.

We first tried `golang.org/x/exp/cmd/apidiff`. It goes by a type's identity, so it gave 52 reports for the root package alone, nearly all for aliases whose internal package had moved. It did not name either method.
