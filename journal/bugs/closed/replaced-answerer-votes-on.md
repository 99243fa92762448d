# An answerer that `SetReply` has replaced votes on for good

Fixed. Found by a tester of the clients.

## How it showed

A confirmed `SetReply` bridged a handover, and the successor began half a second later. In 5 of 5 handovers the old `AnswerQueries` never ended, and gave 75 of 148 votes.

## Cause

A take asked whether a reply stood at the moment when it looked, which was up to 2 s later, or at any time for a busy or paused application.

## Fix

The node counts its replies, and calls the time between two a *term*. A clear tells its caller the term, and a take that names an earlier one fails with `ErrReplyStands`. `AnswerQueries`, TypeScript's `answer` and answer.py name theirs. A take that names none has the term in which it began, and `SetReply` wakes those that wait.

A daemon adds a random number to its terms. One from an earlier run counts as the first of this run, so it ends at this run's first reply.

Two other ways were considered:

- Only waking the takers misses one that is between two calls.
- Naming the reply's revision would let one answerer's clear end another, though several may answer side by side. A daemon of 0.9.1 would also refuse the unknown field in JSON. A client sends a term only if it was given one.

A tester found that the first version failed when the daemon was rolled back to 0.9.1 during TypeScript's `answer`. The take was sent again with its term, and ended with an `ApiError`. It now ends as `Unreachable`, as at any restart. Go's binary messages let the old daemon ignore the term, and answer.py drops it.

Another tester found that the new loops around `AnswerQueries` brought the bug back. An answerer was replaced while its tunnel was down for 2 s. Its next call cleared the reply, and it gave 12 of 12 votes, in each language. A client now keeps the term of an answerer that has lost the daemon, and the next call goes on with that and clears nothing. Only the application's own `ClearReply` forgets it. Its own `SetReply` did too at first, and the same tester showed that the sleeping loop then cleared that reply. In the first version a restart failed the take, and so led to such a clear too.

## Tests

`TestAReplyEndsTheAnswerersBeforeItHoweverBrieflyItStands`, `TestADaemonsAnswererLearnsWhatHasHappenedSinceItsClear`, `TestAnAnswererThatWasCutOffUndoesNoReply`, `TestAClientsOwnReplyEndsItsAnswererBetweenTwoTries`, `TestABriefReplyEndsThePythonAnswererThoughItWasCutOff`, and typescript/test/answers.test.ts.

## Cost

An answerer that was replaced and never heard of it before its daemon restarted went on, and so did one that made a new client for each try. Both have [since been fixed](replaced-answerer-outlasts-restart.md).

A new answerer on a client whose last one was cut off can get `ErrReplyStands` once, for a reply that is older than its call. A client can't tell it from the old one's next try, so an application that replaces its own answerer with another must cancel the old one.

Two fields of the API. A client of 0.9.1 names no term, so it is ended only if it waits in a take at some time while the reply stands.
