# A voter whose delay varies withholds its votes

Open for swings of over 340 ms. Found by a tester of the core. It came with the uplink's gauge, and b4fec10 does not have it.

## How it showed

1. Start 22 daemons with a floor of 16 and round trips of 20 ms, on links with no limit and no loss. All have a reply, and 16 poll 20 peers four times a second.
2. Add a delay to one voter's packets now and then, as a download on the same line does.
3. From 15 s on, count for a minute how many of its votes come within the default timeout of 700 ms.

| Added to the round trip | Two runs | b4fec10 |
|---|---|---|
| 260 ms, in 4 s of each 8 | 91%, 91% | 100% |
| 300 ms, in 5 s of each 20 | 79%, 79% | 100% |
| 300 ms, in 2 s of each 3 | 8%, 7% | 100% |
| 300 ms, always | 100% (one run) | not run |

Each withheld vote would have been in time. `status` names the uplink as the bottleneck.

## Cause

`poll/uplink.go` takes a reading that is 200 ms over the usual for a queue of the node's own replies, and cuts their rate at each such reading. It concludes that the cuts do not help only after 12 high readings *in a row*. One clear reading starts that count again, and the cuts outweigh the growth between them.

## Fix so far

A reading is high only at 340 ms over the usual, under which the farthest caller's vote is still in time. All three cases above then give 100%. For five minutes after the sampler has had to repeat many challenges the margin is 200 ms again, since a short queue overflows before it is 340 ms long. An outage does that too.

## Still open

With 400 or 500 ms added, the same tester saw 14 to 86% of the votes, where b4fec10 gives all. A delay alone does not say whose queue it is. The node would have to notice that its cuts do not help, over readings that are not in a row.

## What did not work

The wider margin alone. On a short uplink with a queue of 300 ms the node then filled the link, and refused 26 to 129 of its own 280 polls. Counting a reading from 200 ms on if two of its pings were lost did not help (0 to 231 refused), probably because such a queue still has room for small packets.

## Tests

`TestALinkWhoseDelayVariesKeepsItsReplies`. `TestALinkWhoseDelayVariesWidelyKeepsItsReplies` shows what is left.
