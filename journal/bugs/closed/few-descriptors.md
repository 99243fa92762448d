# Under a low limit on open files, idle connections locked everyone out

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

With a limit of 400 files and 420 silent connections, 0 of another client's 5 calls were answered.

## Cause

Files ran out before the room was full, so nobody was displaced.

## Fix

The rooms and their lines are sized from half of the limit. 5 of 5 calls are answered.

## Test

`TestConnectionsFitTheLimitOnFiles`.

## Cost

Under 1,024 files there are fewer than 448 connections.
