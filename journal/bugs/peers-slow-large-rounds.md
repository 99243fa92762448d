# Peers can take large rounds under four polls a second

Open. Found by a tester of the polls.

Rounds of 100 fell to 0.9 a second. The least ration is 80 queries, whatever the size of a round.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It charges a poll at most a quarter of a second's ration. The bug still showed, and `TestAScheduleThatOverloadLeavesNoPollSaysSo` fails.

`TestOverloadedPeersLeaveFourPollsASecondOfAnySize` shows the cause.
