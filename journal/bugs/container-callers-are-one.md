# In a container the daemon takes all of a user's processes for one

Open. Found by a tester of the clients.

## How it showed

The daemon ran in a PID namespace of its own, and its clients outside. Two scripts each met 83 to 84% as many peers as independent draws. Beside a process with 64 streams, another's first was refused.

## Cause

The kernel gives the number 0 for a process that the daemon can't see. A caller that keeps its connection, or names itself in `Peersample-Client`, is not affected in its rounds.

## What is left to try

`SO_PEERPIDFD` tells processes apart across namespaces from Linux 6.9, which would mend the shares of streams and connections. It gives no ancestors. The commands could send their own, which would mend scripts that use them, but not those that use `curl`. Neither was built.

## Test

`TestUnnamedCallersThatLookAlikeHaveUsersOfTheirOwn`.
