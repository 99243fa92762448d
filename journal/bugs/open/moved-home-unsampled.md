# A node that gets another address on its LAN is not sampled

Open. A regression of 0.9.1, which [took the detours out](../../what-can-go.md#2-detours-gone). Found by testers of homes. No new fix has been tried.

## How it shows

Under 4,096 prefixes, a node that [moves to another machine](../closed/moved-in-the-home.md), or shares its port with a neighbour, is not sampled until its router restarts. With `port-mapping` a new address from DHCP is enough (`new-lan-address-unsampled`): nobody had sampled the node after 330 s, where 0.8.2 took 69.

## Cause

The router's old flows lead each peer to the old address, and the pings that the node asks for keep them alive. A mapped node's own old lease also blocks its port for 3 minutes.

## What to try

A node that maps its port can take another number, which has no old flows. One that is forwarded by hand needs the detour back.

## Test

`TestANodeThatMovesWithinItsHomeIsNotSampled`.
