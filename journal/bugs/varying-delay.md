# A voter whose delay varies withholds its votes

Open. Found by a tester of the core. It came with the uplink's gauge, and b4fec10 does not have it.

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
