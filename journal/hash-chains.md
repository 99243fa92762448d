# Hash chains in place of a sampler's kept keys

A sampler no longer agrees keys. Its first handshake with a host has the end of a hash chain signed, and the next eight each show a link. [The protocol](../docs/protocol.md#chains) has the packets.
