# Hosts that were switched off on a voter's subnet cost it everyone's votes

Fixed on Linux. Found by a tester who tried other projects' bugs.

With four of 30 peers gone from a LAN, a voter at 20 polls a second of 1,024 bytes lost half of the live peers' votes for 20 s, and refused. Linux charges packets that wait for ARP to the sender's socket, and a stock send buffer holds 185 of those.

The socket now looks at its send buffer once in 32 packets. While a quarter is taken, it reads the kernel's table of neighbours, and sends nothing more to hosts that are being looked for. The same daemon gets every live vote, and the kernel refuses no packet.

The cost is that one system call in 32 packets. A process that may not open a netlink socket fares as before. Sending through a second socket on the port was not chosen, since that lets [other processes bind it](../open/k27-port-shared.md).

`TestHostsThatAreSwitchedOffCostOthersNoPacket` failed in its 16th round without the fix. It needs the right to make a network namespace.
