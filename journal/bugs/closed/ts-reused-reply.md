# The TypeScript client sends one query's reply to another

Fixed. Found by a tester of the clients.

## How it showed

An answerer wrote each reply into one buffer, as Go's `AnswerQueries` allows. Among four callers, 52 of its 426 votes were its reply to another's query, sealed as valid.

## Cause

`answer` called the answerer for a whole batch, and copied each reply only after an `await`. All got the bytes of the last.

## Fix

A reply that is no promise is copied in the turn in which it is returned. The next call of an `async` answerer begins only once the last has been copied, or waits for the outside world. Copying at once was not enough: a function that is `async` and awaits nothing had the same fault.

The Go library and client copy at once, and Python encodes at once.

Calling an `async` answerer for one query at a time was considered. One that looks each answer up in 20 ms could then answer only 50 of its 80 queries a second. So calls that await still overlap. If two of them wake from one promise and write to one buffer, the first reply is gone before its own promise has given it. That is a race inside the application, which no caller of it can see.

## Tests

typescript/test/answers.test.ts, with four kinds of answerer.

## Cost

A turn of the event loop for each query whose answerer waits.
