# Attackers in a tenth can make a busy node's link seem full

Open. A review pointed at the statistic, and a unit test shows it. It was not tried on real daemons.

A node averages lateness over its last 32 replies, by arrival. At 80 requests a second or more, a tenth that are held and then read together take that over a third. The node then calls off its soundings, as it does on a full link.

2ef52159 lets a late reply raise the figure only up to the late share among the requests of its own half second. That ends it, but fails `TestVainHopeCostsNoMoreDrawsThanServing`, with 39 draws a second for 29. That test seems to pass only because such a bunch calls the soundings off, so their cost must be bounded first.

`TestOnlyManyPeersMakeRepliesSeemLateHoweverTheyTimeThem` shows it.
