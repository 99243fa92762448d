# The Go client's `TakeQueries` loses answers of over 16 KiB

Fixed. Found by a tester of the clients.

## How it showed

An application that gathered answers of 1,000 bytes gave 2 of 800 votes.

## Cause

All went into one request.

## Fix

The client sends them in parts. All but the last say `answers_only`, a new field, since a part that waited for queries would hold up the next for 2 s. 799 of 800 come.

## Tests

`TestTheClientSendsAnyNumberOfAnswers`.

## Cost

A daemon of an earlier release ignores the field, so its later parts can be late.
