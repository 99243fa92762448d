# A home whose mapping was down is ignored for a minute after it is back

Fixed; no release had it. `TestPortMapping` failed by it once, in the fix of [k25-third-party](../open/k25-third-party.md).

## How it showed

A router came back at another address, and the node mapped its port again 55 s later. One peer had not sampled it a minute after that.

## Cause

By reading, and not traced in that run: the node names its port while the mapping is down, and after three silent pings a peer ignores that port for a minute. The host's own call ends that, but this one's packets leave by other ports.

## Fix

An Introduce from the same IP address ends it too. Its sender has proved that address, so no third party is pinged.

## Test

`TestAPortThatItsOwnAddressNamesIsPingedAgainAfterASilence`.

## Cost

A node can have another port of its own address pinged as often as the rations allow, as in b4fec10.
