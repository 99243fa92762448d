# The adapter's lease had three gaps

Fixed. Found by a tester of the connectors, as leads, and by a reader of the manual.

## How it showed

In tests, and by the code.

- A node whose application died became `not-serving`, which the manual warns against: a fifth of such nodes halt the network.
- `Attach` took a daemon that published another port than the host's, so no peer could get its vote.
- While the daemon was paused, `Rounds` yielded nothing, where it promises refusals.

## Cause

The lease was older than standby. Any port but zero passed, since it might be forwarded. And a paused daemon keeps its connections open.

## Fix

The lease lapses to standby. The daemon's port must be the host's, or `Options.ForwardedPort`. A stream whose round is 2 s late ends in a refusal, and is opened again.

## Test

`TestTheLeaseFollowsTheApplication`, `TestTheLeaseIsNotGivenToADaemonThatNoLongerPublishesTheHost` and `TestASamplerThatFallsSilentGivesRefusals`.

## Cost

A program that attaches to a daemon with a forwarded port must name that port. `DaemonFlags` still has `--not-serving`, as it promises, so a daemon that restarts without its application does not count toward the floor.
