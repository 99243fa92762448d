# A panic in a call was logged only at debug level

Fixed. Found by reading.

## Cause

net/http recovers a handler's panic, and writes it to the log that also gets the clients' mistakes. Ours is at debug level, so that a stranger can't fill it.

## Fix

The server recovers the panic itself, logs it as an error with its stack, and cuts the call off (`server/http.go`). A call that it resets on purpose is not logged.

## Test

`TestAPanicInAHandlerIsLoggedAsAnErrorAndEndsOnlyItsCall`.
