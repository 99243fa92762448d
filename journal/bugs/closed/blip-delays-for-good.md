# One blip cost fast voters their votes for good

Fixed. Found by a tester of the polls.

After an outage of 100 ms, voters at 20 polls a second with a timeout of 150 ms kept a third of their votes. The blip started the spacing of packets, at 800 a second. They sent more than that, so 64 always waited, at each end. Replies that were so late looked lost, which renewed the spacing.

Three rules changed:

- The spacing's rates are at least 1.25 times what left in the last second, so no queue stands. The spacing of bytes had the same mistake.
- A poll's last queries count as lost only after 331 ms, however short its timeout.
- What happens to spaced polls does not renew the spacing, and it lasts 45 s, not 60.

The same 21 daemons now keep every vote, also at the default timeout among far peers.

The cost: behind a policer a voter loses one burst in 45 s. One that sends over 800 packets a second is spaced too loosely for a policer of 1,000.

80b772e9 instead released all packets once some had been held for 100 ms. That cost votes behind a policer from 333 queries a second.

`TestALateReplyIsNotTakenForALostOne`, `TestNoQueueStandsBehindTheSpacingAtAnyLoad` and the [property of recovery](../../votes-recover.md) cover it.
