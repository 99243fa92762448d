# The Go client's `Polls` can ask an old query for good

Fixed. Found by a tester of the clients.

## How it showed

A tunnel hung up once, after `NextQuery` had changed its answer and before the first result. 200 of 200 later polls asked the first query, with no error.

## Cause

The reader opened another stream with the first request. The part that sends queries outlived the dead stream, and still believed that the daemon had the new one.

## Fix

Each try is a whole new run, with a new name, a new call of `NextQuery` and no belief from the last. The TypeScript client did so already. The streams of rounds and neighbours keep nothing across a try.

## Tests

`TestAScheduleThatIsOpenedAgainAsksThePresentQuery`.

## Cost

None.
