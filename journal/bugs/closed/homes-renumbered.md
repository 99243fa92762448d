# A network of homes halts for good when their routers get new addresses

Fixed. Found by a tester who checked a record against the promises. It is what the fix of [nat-majority-halt](nat-majority-halt.md) left.

## How it showed

1. Start 6 public daemons and 14 behind routers that forward their port, under a floor of 16.
2. Take the homes' lines down for 30 s, and bring them back with new outside addresses.

No node served 240 s later, until the homes' daemons were restarted. With the same addresses all served after 12 s.

## Cause

Only a node with no address at all canvassed. These had their old one, which no peer could challenge, and the holders' vote needs half of the floor to sign. A node whose router proposed a wrong address waited in the same way.

## Fix

A node canvasses whenever the holders have been unable to vote for 10 s, and a peer has lately seen it at another address than the voted one. A first start is the case with no voted one. The ballots that it needs are the same.

## Test

`TestANetworkOfHomesComesBackUnderNewAddresses` renumbers five networks twice, after outages of up to 5 minutes. All five fail without the fix. In the tester's script all serve after 20 s.

## Cost

A liar can make a node that is cut off canvass, which is up to 32 pings a second.
