# Pauses during a start left gaps in a node's draws

Fixed. Found by running the test of [pauses-bunch-draws](pauses-bunch-draws.md) under other seeds. It was not tried on daemons.

## How it showed

A modelled node was paused seven times for 6.5 s. A minute later, 22 of 60 made no draw for about 3 s of each 21, and up to three times the usual number just before. A cut that began in such a gap could be noticed that much later.

## Cause

A start spreads the draws by cutting the first tenures to different lengths. Winners that were drawn before a pause are too old to last until their places in that row. So they ended together, and stayed together.

## Fix

The whole row moves up to fit the earliest (`stagger` in `view/start.go`). The other slots note how far they are behind, and make that up by shorter tenures. A seat that starts too late to end on time does the same. No peer's timing plays a part.

Only carrying a late seat's delay over was tried first, and changed nothing.

## Tests

`TestPausesDuringAStartLeaveNoGapsInTheDraws` and `TestOnePauseAtAnyTimeOfAStartLeavesNoGapsInTheDraws`.

## Cost

A usual start has second tenures that are 1.5 s shorter, which is about 30 more draws. After such a pause they were 4.5 s shorter.
