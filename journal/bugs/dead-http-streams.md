# HTTP/1.1 streams of clients that have exited keep their places

Open. Found by a tester of the clients. It is what remains of [dead-streams-keep-places](dead-streams-keep-places.md), whose fix covers pipes. It lets one client lock others out of streams.

## How it showed

On a network of 12 daemons, a process opens 36 calls of `StreamRounds` by HTTP/1.1 POST, with an interval of an hour. It reads each first round, sends its request again on each connection, and exits. After two such processes, and 15 s more, a new stream is refused with "too many streams are open". That showed in two runs of two. Without the second request the new stream opens.

## Cause

net/http watches for a hang-up by one read in the background, and stops once that has got a byte. So the request's context never ends, and `admit` in server/call.go asks the kernel only after it has. The stream has nothing unread, so it is not displaced either. By the code it ends at its next write.

A timer that asks the kernel during every long call, as a pipe's `handOver` does, should end it. That was not tried.
