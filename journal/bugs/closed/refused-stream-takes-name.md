# A refused stream took its name from the stream that held it

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

After a second `StreamPolls` of one name was refused, `SetQuery` gave `not_found`, and 0 of 12 polls asked the new query.

## Cause

The name was stored before the request and the limit were checked, and deleted on return.

## Fix

The name is stored once the stream has its place, and as a change in its turn (abandoned-call-wins), so a stream that was given up takes none either.

## Test

`TestRefusedStreamLeavesTheNameToItsHolder`.

## Cost

None.

## What failed, or was not built

Checking the whole request first refused a named stream whose first query is too long. That must be only each poll's refusal, as `TestScheduleAsksEachNewQuery` showed.
