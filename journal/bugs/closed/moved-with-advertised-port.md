# A moved home that advertises another port number is not sampled

Fixed. Found by a tester of homes.

## How it showed

The router forwarded 17946 to 7946. After a move to another machine of the home, 20 daemons first returned the node after 233 s. They now do after 44 s.

## Cause

The [detour](moved-in-the-home.md) was taken only for a forwarded port with the socket's own number.

## Fix

It is taken for any advertised or mapped port of the voted IP address.

## Cost

In a small network such a node has its port tried every 5 s, also while that is closed.

## Test

`TestANodeThatMovesWithinItsHomeIsSampledAgain` has this case too.
