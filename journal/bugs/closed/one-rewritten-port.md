# A forwarded port is never found if the NAT uses one other source port

Fixed. Found by a tester of hosts and routers. The rule below has since given way to that of [stranger-picks-port](stranger-picks-port.md), and the test still holds.

## How it showed

A router forwarded port 7946, and gave all outgoing packets the port 41000. The node tried only 41000, and nobody sampled it.

## Cause

The socket's own port was tried only if the peers disagreed on the one that they saw.

## Fix

While the voted address is not open, the node also has peers try the same IP address at the socket's port, and moves there once it is challenged there. It was sampled after 11 to 36 s.

## Test

`TestAForwardedPortIsFoundThoughPacketsLeaveByOneOther` opens and closes each of the two ports in turn.

## Cost

Such a node takes up to 35 s longer to find that its source port is the open one.

## What did not work

Trying both at once announced the closed port. A ping does not say at which outside port it came in, so a contact's ping at 41000 got the reply that was meant for 7946. The two trials now take turns. That still failed once, when a forwarded port had just closed and a claim was left over, so no stranger is sent for while one is.
