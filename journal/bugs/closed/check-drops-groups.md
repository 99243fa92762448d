# `sudo peersample check` refuses files that the service reads through a group

Fixed; no release had it. Found by a tester of the operator's tools.

## How it showed

`check` gave "permission denied" for a file that the running service could read, as a member of the file's group.

## Cause

It becomes the service's user, and dropped all other groups. systemd gives the service those of its account.

## Fix

It takes the account's groups.

## Test

`TestCheckKeepsTheGroupsOfTheAccount` covers their look-up, and `TestRootChecksOnlyWhatTheServiceCanRead` that the process has them. No test adds an account to a group, which would change the machine.

## Cost

None.
