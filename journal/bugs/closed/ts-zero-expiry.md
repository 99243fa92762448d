# The TypeScript client's switches refuse `expiresInMs: 0`

Fixed. Found by a tester of the clients.

## How it showed

The type says that zero means "for good". `setStandby` and `setServing` threw, and set nothing.

## Cause

The client sent the zero, which the daemon refuses for a switch.

## Fix

The client leaves every zero duration out, as the Go client does. That also works with a daemon of 0.9.1. The daemon still refuses a stated zero, since a caller that has computed the rest of a lease would not mean "for good".

## Tests

"an expiry of zero is none" in typescript/test/faults.test.ts.

## Cost

None.
