# A stream over HTTP/1.1 outlives a client that sent one more byte

Fixed. Found by a tester of the clients, after the fix of [dead-streams-keep-places](dead-streams-keep-places.md).

## How it showed

On a network of 12 daemons, a process opens 36 calls of `StreamRounds` by HTTP/1.1 POST, with an interval of an hour. It reads each first round, sends its request again on each connection, and exits. After two such processes, and 15 s more, a new stream is refused with "too many streams are open". That showed in two runs of two. Without the second request the new stream opens.

## Cause

net/http stops watching for a hang-up once its background read has returned a byte.

## Fix

A call that lasts over a second asks the socket each second.

## Test

`TestAStreamEndsWithItsClientWhateverFollowedTheRequest`.

## Cost

A wake-up a second for each stream over HTTP/1.1, on Linux. Pipes and gRPC are not touched.
