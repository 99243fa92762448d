# Beside a slow client, peers still took a node under four polls a second

Fixed before any release. A tester found it in [the fix for large rounds](peers-slow-large-rounds.md).

The node made 3.3 to 3.6 polls a second. An owed poll was kept for the client whose turn it was, even if that was not asking.

A node with CPU to spare now also gives it to whoever asks. Real daemons on a crowded host made 3.8 to 4.1. The cost: of those four polls, a client that asks more often can get more than an even share.

`TestOverloadedPeersLeaveFourPollsASecondBesideASlowClient` failed without the fix.
