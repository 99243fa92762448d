# A patient liar passes for a stranger at a closed home

Open for announcements. `status` [gives no verdict](../../status-says-what-it-saw.md) now, so it says nothing false. Found by a tester of the proofs of an address.

## How it showed

A peer that a closed home has called keeps its hole open with packets that get no reply. Ten minutes later it pings. The home announces itself, and `status` said reachable.

## Cause

The node has forgotten the contact, and its router has not. Noting every packet that arrives would not help, since a liar can send packets that expire in the router. Nor would wanting many strangers, since liars can hold many holes.

## The summons, which 0.8.2 had

The node picks its own witnesses. From a passing port, which opens no hole at its address, it asks 32 hosts of random prefixes to ping that address. An address that strangers open after the node's first five minutes is called reachable only once over two thirds of those that replied have come. Any address loses that word when under half come. Peers need no upgrade, and announcements are as before.

Among 12,000 played peers, 20 of 20 readings said reachable, and now none does. In the model a new liar came each second for four hours, and 15% of the peers were hostile and had holes. The closed home had been called reachable throughout, and now:

| Prefixes | 2,000 | 4,096 | 6,000 | 8,000 | 12,000 | 50,000 |
|---|---|---|---|---|---|---|
| Share of the time | 100% | 91% | 19% | 2% | 0 | 0 |

## What that cost

From 4,096 prefixes on, about 160 small packets and 64 flows in the router every five minutes, or every 30 s while an address is in doubt. A port that is forwarded late is called reachable 3 s later. If a firewall lets no other port out, such a port stays "not known" until a restart.

## What is left

The closed home is announced, which costs its peers some draws. Every peer that returns it has reached it. Holding announcements back for more proof [made open homes wait](forgetful-contact-passes-for-stranger.md).

Its operator is told to open the port from its second minute, until a liar has been forgotten, which takes five at least. After that `status` says only that the port must be kept open.

## Tests

`TestAPatientLiarHasNoClosedHomeAnnounced` is expected to fail.
