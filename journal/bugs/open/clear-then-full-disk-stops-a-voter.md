# After a plain clear, a full disk stops a voter

Open. A tester of [the saved term](../closed/replaced-answerer-outlasts-restart.md) found it, and it is a cost of that fix. No vote is wrong.

## How it shows

A client's last call is `ClearReply`, and the daemon's disk then fills. Every `SetReply` fails as `unavailable`, also after a restart, until the disk has room. [On real daemons](../../finds/full-disk-reply.py) 21 of 21 failed, twice. None did without the clear, or on 0.9.2.

## Cause

An answerer begins with a clear, so the daemon saves a term at every clear that comes over the API. It can't tell that no answerer will name this one. A reply that it could not save would let an answerer vote on after a restart, so it refuses.

## What to try

Save the term when an answerer first names it, and not at the clear. That has not been built.

## Test

`TestAfterAPlainClearAFullDiskRefusesEveryReply`, which is expected to fail.
