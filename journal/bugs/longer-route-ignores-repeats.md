# For minutes after its route grows, a node ignores repeats

Open. Found by a tester of the polls.

A fifth or more of its lost replies cost their votes. The usual round trip rises by only 1 ms with each reading.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It lets it rise by 50 ms with each trial that finds no queue of the node's own. With it, the case passed on real daemons.

`TestALinkIsNoLongerTriedAMinuteAfterItsRouteHasGrown` shows the cause.
