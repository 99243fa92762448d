# Among nodes on a custom Transport, a port that is forwarded late is never found

Open. Found by a tester of the connectors. It is what remains of [transport-no-strangers](transport-no-strangers.md).

## How it showed

Among 20 embedded nodes on a custom `Transport`, three homes forwarded their ports 90 s after their start. Nobody sampled them in the next 5 minutes, in two runs. Among daemons that took under 60 s.

## Cause

A home announces itself once a stranger has got in. In a small network it has soon called every peer, so only a knock from another port can be a stranger. A `Transport` has one port. The home then gets the same packets whether its port is open or not.

The same holds for a home whose seeds can't send it a stranger [as it starts](transport-home-calls-first.md): they are down, or have no peers yet.

## Why no fix is left

A stranger is a peer that the home has not called for five minutes, and a fair draw calls each of 20 peers about once a second.

Not calling some peer for five minutes would make it a stranger, but would also take it out of the home's draws. Announcing without proof would announce every closed home. The first biases samples and the second breaks the promise that a closed home is not announced, so neither was built. `advertise` or `port-mapping` at the home avoids it.

A second reader agrees for a lone home, but not for the three of this case. Nobody calls a home that is not announced, so such homes are strangers to each other, and a peer that hears from two could have one ping the other. That was only reasoned, and would be a new kind of help.

## Test

`TestAPortThatIsForwardedLateIsFoundWhereNobodyKnocks`.
