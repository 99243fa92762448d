# A dead socket in the user's own state directory hides the packaged service

Fixed. Found by a tester of the operator's tools.

## How it showed

After a user's own daemon was killed, every command failed with "connection refused", though the service ran.

## Cause

Commands asked only whether the file existed.

## Fix

If both sockets exist, the user's own is passed over when it refuses a connection.

## Test

`TestADeadSocketDoesNotHideThePackagedService`.

## Cost

One more connection for a command, where both exist.
