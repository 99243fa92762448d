# A pause while a stream opens costs WhenDue rounds for good

Fixed. Found by a tester of the clients.

## How it showed

After a pause of 7 s just as a stream opened, the application got 65 to 74 of 120 rounds for as long as the stream lasted, with no sign.

## Cause

The client bounds ages by when it asked for the stream, so every round seemed older by the pause, and many seemed to expire before they were due.

## Fix

A stream whose round cannot be shown to be valid when due is opened again, and the numbers go on.

## Test

`TestStreamThatOpensLateIsReplaced`.

## Cost

An interval or so, once.
