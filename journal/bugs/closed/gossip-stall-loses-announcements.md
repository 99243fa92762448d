# A short stall costs a gossip host behind a NAT messages for good

Fixed. Found by a tester of the clients.

## How it showed

At ten messages a second, a host that was nobody's neighbour lost 23 of 479 in four outages of 2 s. Now it loses none, nor in pauses of 7 or 20 s. What it then fetches comes as a burst, of which [a busier host can still lose a part](gossip-burst-lost.md).

## Cause

Each message is announced once, and gossipsub heeds ten of a peer's announcements in a heartbeat. After a stall they all come together. And a message could be asked for during only 5 s.

## Fix

A message is kept for 30 s, after which a silent connection ends anyway, and a heartbeat heeds 30 s of announcements. A neighbour has 15 s to answer, or an application's score would punish it for the host's catching up.

## Test

`TestAHostThatIsNobodysNeighbourLosesNothingInAStall`.

## Cost

A host holds 30 s of valid messages, for 5 s, and a caller can ask for any of them once. A host behind a NAT whose link is too slow falls further behind, since its late requests are now answered. On 1 Mbit/s, at five blocks of 16 KB a second, it got 72 and 80% of them in two runs, after a median of 8 and 13 s, for 85% after 2.5 s.

It also [falls behind on a link that has room for one copy of each block](gossip-thin-downlink-falls-behind.md), since none of its requests is shed. On 2 Mbit/s, at 100 KB every 2 s, blocks took a median of 15 s, for 3 s.
