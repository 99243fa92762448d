# Pauses during a start leave gaps in a node's draws

Open. Found by running the test of [pauses-bunch-draws](pauses-bunch-draws.md) under other seeds. It was not tried on daemons.

## How it shows

A modelled node is paused seven times for 6.5 s. A minute later, 22 of 60 make no draw for about 3 s of each 21, and up to three times the usual number just before. A cut that begins in such a gap can be noticed that much later.

## Cause

It was traced in one run only. There the first pause cost the node its proof, and the next pauses fell in its new start. In a run that kept its proof the draws stayed even. No fix was tried.

## Test

`TestPausesDuringAStartCanLeaveGapsInTheDraws`.
