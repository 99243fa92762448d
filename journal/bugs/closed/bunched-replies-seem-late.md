# Attackers in a tenth could make a busy node's link seem full

Fixed. A review pointed at the statistic, and a unit test showed it. It was not tried on real daemons.

A node averages lateness over its last 32 replies, by arrival. At 80 requests a second or more, a tenth that were held and then read together took that over a third. The node then called off its soundings, as it does on a full link.

The figure now counts only if over a quarter of the answered requests of one of the last eight seconds were late. Attackers can't choose when they are asked. That costs 192 bytes.

2ef52159 capped the figure itself instead. It failed `TestVainHopeCostsNoMoreDrawsThanServing`, with 39 draws a second for 29: the late replies of a heal call off that test's first soundings. Its bound is close even so, with 22 to 28.8 over nine other starts.

`TestOnlyManyPeersMakeRepliesSeemLateHoweverTheyTimeThem` was the expected failure.
