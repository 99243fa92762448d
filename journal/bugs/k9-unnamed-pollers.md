# Two unnamed pollers of one process share a dealing history

Open. It was a caveat in the manual.

## How it shows

Two parts of one program call `Poll` over HTTP/1.1 without `Peersample-Client`. They take turns at one history, so each meets its peers again after about 11 of its rounds, not 22.

## Cause

Polls overlap, so one poller uses several connections, and the daemon goes by the process. Two pollers then send exactly what one sends that polls twice as often. No rule in the daemon can tell them apart. The Go client names itself, and is not affected.

## Test

`TestUnnamedCallersThatLookAlikeHaveUsersOfTheirOwn`.
