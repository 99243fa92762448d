# Idle pipes were never closed

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

A pipe was open after 630 idle seconds, though the manual says 10 minutes.

## Cause

A pipe is taken from net/http, whose timeout then does not apply.

## Fix

A timer closes a pipe that has had no call for 10 minutes.

## Test

`TestPipeThatIsLeftOrIdleGivesUpItsPlaces`.

## Cost

A client of a pipe must call again when it is closed, as the manual says and the Go client does.
