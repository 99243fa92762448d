# After a silence, a change of settings waits 70 s on a dead connection

Fixed. Found by CI, where `TestEveryCallEndsInEveryFaultAndWorksAfterIt` failed once. It dates from 0.9.2.

## How it showed

Six calls of `ResetReach` had failed through a link that was cut. The first after the cure failed too, after 70 s. Alone, that case failed once in some thousand runs.

## Cause

The Go client closes its idle connections after a silence. But one of the six could begin a dial just as it was given up, and net/http finishes such a dial and keeps the connection. Through a tunnel it succeeds, and leads nowhere. The next change got it, and waited a minute more for what seemed a slow disk, since the daemon answered on other connections.

## Fix

A silence replaces the client's whole pool, and does so again once the silent call has returned. A dial that is under way then ends in a pool that no call uses.

With a pause put in before the call is given up, the case failed 77 times in 11,287 before, and never in 11,537 after.

## Test

`TestNoCallGetsAConnectionThatWasDialledInASilence`.

## Cost

None that we know. A change whose connection alone dies, with no silence before it, still waits its 70 s.
