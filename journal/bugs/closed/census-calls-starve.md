# One client's calls of Census starved the others

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

Beside 400 loops of `Census`, another client got 68 of 120 rounds.

## Cause

On one thread each call ran to its end and found its place for a large reply free. So the places bounded memory, but hundreds of censuses ran before another client's call.

## Fix

A call yields once it has its place. The rest of its process then queue for theirs, and other work runs between. That holds for large rounds too. The other client gets 120 of 120.

## Test

`TestLargeRepliesOfACrowdTakeTurnsWithOtherWork`: other work waited for 200 replies, and may wait for 20.

## Cost

Such a crowd can still use the thread's spare time.
