# Over eight hasty processes can shut out a voter that has just lost its replies

Open. It is what the fix of [reserves-used-up](reserves-used-up.md) leaves.

## How it shows

On a network of 24 daemons, ten processes poll with a timeout of 1 ms, each through a new client every time. Another polls four times a second with a timeout of 250 ms. If its last poll had under half of its replies, 14 of 32 were refused with `too_many_polls`. As a newcomer it had none refused.

## Cause

The node goes by a caller's last poll, so that voter looks hasty too. The hasty share the reserves of eight, and it must wait for a turn among them.

## Why it is open

Some bound must hold over all processes, or the replies to queries that were given up fill the socket. Going by how often a process asks would tell this voter from the rest. But then a crowd of slow hasty processes could shut out newcomers. That was not built.

## Test

`TestManyHastyProcessesShutOutAVoterWhoseLastPollHadNoReplies`.
