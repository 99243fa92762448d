# A validator went on signing its daemon's old ID

Fixed in 8c6c1d0. Found by a tester of the chain and the adapter.

## How it showed

Its daemon came back with an empty disk while it was paused. From then on peers threw away all its votes, about 1,620 in 20 s.

## Cause

It read the ID again only after a call had failed, and the client repeats a call without an error if the daemon is already back.

## Fix

It reads the ID every second, with [the service key](emptied-disk-void-votes.md). A validator that is leaving tells the new daemon so too.

## Test

`TestAValidatorFollowsItsDaemon`.

## Cost

Votes can be void for a second after such a restart, when hardly any peer has yet drawn the new ID.
