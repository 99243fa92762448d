# Attackers in a tenth could make a busy node's link seem slow

Fixed. A review pointed at the statistic, and a unit test showed it. It was not tried on real daemons.

A node averaged lateness over its last 32 replies, by arrival. At 80 requests a second or more, a tenth that were held and sent together took that over a third. The node then called off its soundings, as it does on a full link.

A late reply now raises the figure only up to the late share among the requests of its own half second. The cost: where the true share is just over a threshold, the figure passes that less often.

`TestOnlyManyPeersMakeRepliesSeemLateHoweverTheyTimeThem` failed without the fix.
