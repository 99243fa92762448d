# A network of Transports that leave `Packet.Local` zero never starts

Fixed. A tester of the connectors met it while writing a `Transport`. It is in b4fec10 too.

## How it showed

No node of such a network served. With one daemon among them, all did.

## Cause

A node signs only for its own address, and knows that first from where a packet came in. The interface did not say that this is needed.

## Fix

A zero `Local` stands for the transport's `LocalAddr`, as on the portable socket.

## Test

`TestANetworkStartsOnTransportsThatDoNotSayWhereAPacketCameIn`.

## Cost

None. A transport with a wildcard address must still say where each packet came in, and the interface says so.
