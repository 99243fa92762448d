# Two scripts that use `timeout` count as one caller

Fixed. Found by a tester of the clients.

## How it showed

Each met 84 to 85% as many peers as independent draws.

## Cause

A script was known by its calls' parent and group, and `timeout` makes a new one of both for each call.

## Fix

A process is known by three generations of ancestors, its group and its session.

## Test

`TestTwoScriptsHaveTwoUsersHoweverTheyStartTheirCalls`, with real shells.

## Cost

Three small reads for each new process, where there was one. The packaged service may not read ancestors, so it tells such scripts apart only if their sessions differ.
