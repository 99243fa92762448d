# Gossip has a daemon sampled before its poller attaches

Open in networks without `votes`, after a fix that was undone. Found by a tester of the clients.

## How it showed

Two of 16 hosts started gossip first, to sync. Peers missed 982 of 7,569 votes there until their pollers attached.

## Cause

Gossip [must offer its daemon](../closed/gossip-daemon-not-serving.md), and offered it as a voter.

## What failed

At 75f13cbc gossip put a daemon that it found not offered on standby, until a poller's lease. No vote was missed. But a daemon that its application has left looks the same. A second tester's application called `Leave` and restarted, had no poller, and was never sampled again. That is worse.

Gossip can't know whether a poller will come. The network's `votes` says so, and the daemon then sees to its own standby.

Telling a daemon that was left from one that was never offered would not be enough. A host that uses `poller.DaemonFlags` and never polls makes the same calls as one whose poller comes later, and would stay on standby for good.

## Test

`TestADaemonThatAwaitsAPollerIsNotOfferedAsAVoter`, expected to fail.

## Read again

The simpler rule is that gossip offers nobody, and that a host without a poller starts its daemon without `--not-serving`. It would delete `leased` and half of `meet`. It was not taken: every gossip-only host that follows today's manual would vanish from the samples at its upgrade, and enough of those halt a network. A network that sets `votes` already states the missing fact.

That advice [did not work with the poller](../closed/poller-votes-all-standby.md) until 0.9.2.
