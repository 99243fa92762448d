# Behind a proxy, a daemon's restart ends the TypeScript voter

Fixed. Found by a tester who tried other projects' reports.

## How it showed

A proxy said 502 while the daemon restarted. The example's voter and `waitReady` ended with an `ApiError`, and the Go client said that the daemon was too old.

## Cause

Both clients took every status but 101 for a missing method.

## Fix

408, 429 and all from 500 up but 501 now say that the daemon is away. The Python examples take any failed upgrade for that.

## Tests

The two proxies in typescript/test/faults.json, against every call of both clients.

## Cost

None.
