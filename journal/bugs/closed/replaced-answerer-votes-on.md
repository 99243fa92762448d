# An answerer that `SetReply` has replaced votes on for good

Fixed. Found by a tester of the clients.

## How it showed

A confirmed `SetReply` bridged a handover, and the successor began half a second later. In 5 of 5 handovers the old `AnswerQueries` never ended, and gave 75 of 148 votes.

## Cause

A take asked whether a reply stood at the moment when it looked, which was up to 2 s later, or at any time for a busy or paused application.

## Fix

The node counts its replies, and calls the time between two a *term*. A clear tells its caller the term, and a take that names an earlier one fails with `ErrReplyStands`. `AnswerQueries`, TypeScript's `answer` and answer.py name theirs. A take that names none has the term in which it began, and `SetReply` wakes those that wait.

A daemon adds a random number to its terms. One from an earlier run fails as `unavailable`, since nobody knows any more whether a reply had ended it.

Two other ways were considered:

- Only waking the takers misses one that is between two calls.
- Naming the reply's revision would let one answerer's clear end another, though several may answer side by side. A daemon of 0.9.1 would also refuse the unknown field in JSON. A client sends a term only if it was given one.

A tester found that the first version failed when the daemon was rolled back to 0.9.1 during TypeScript's `answer`. The take was sent again with its term, and ended with an `ApiError`. It now ends as `Unreachable`, as at any restart. Go's binary messages let the old daemon ignore the term, and answer.py never opens a pipe after it has one.

## Tests

`TestAReplyEndsTheAnswerersBeforeItHoweverBrieflyItStands`, `TestADaemonsAnswererLearnsWhatHasHappenedSinceItsClear`, `TestABriefReplyEndsThePythonAnswerer`, and typescript/test/answers.test.ts.

## Cost

Two fields of the API. A client of 0.9.1 names no term, so it is ended only if it waits in a take at some time while the reply stands.
