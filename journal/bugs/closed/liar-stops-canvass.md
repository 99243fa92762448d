# One liar keeps a network of homes from starting

Fixed. Found by a tester of the core, in the fix of [nat-majority-halt](nat-majority-halt.md).

## How it showed

1. Start 4 public daemons and 16 homes with a floor of 16. Each home is 192.168.1.2 behind a router that forwards its port.
2. One more host announces itself to each every 2 s. It answers each Ping with 192.168.1.2:7946 as the observed host.

None of the 20 served after 150 s. When that host told the truth, all served after 21 s. Attackers must not be able to make a node refuse.

The liar needs a home's address in its own network. Few are common, and a node answers a Challenge only for the right one, so a liar can try them.

## Cause

That is the address at which the reply arrived, so each home believed that it had no NAT, and did not canvass.

## Fix

An address counts as seen from outside only if the network admits it. All 20 serve after 20 s.

## Test

`TestALiarWhoNamesTheInsideAddressStopsNoCanvass` and `TestALiarStopsNoCanvassInAPrivateNetwork`.

## Cost

A private network admits the inside address, so there a node canvasses even if a peer has named that. One liar can so make any node of a halted private network canvass, which costs it some pings.
