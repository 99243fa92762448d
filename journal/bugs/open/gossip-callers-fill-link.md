# Callers can fill a gossip host's link

Open. It was a caveat in the manual.

## How it showed

With 20 callers that ask for every block, a host of four neighbours sends each block 23 times.

## Cause

A host that is nobody's neighbour lives on what it asks for, so every caller is answered.

## What is mended

A caller could have each block three times, and now has it once. Against callers who repeat themselves that is 23 copies, for 62.

## What failed

79beae8d gave all callers together as many copies as the host has neighbours. With `go test ./gossip -run Attackers -greedy`, a host then sent 6 copies for 35. But 27 of 306 deliveries never came, where none had been lost.

No other quota would do better. An honest caller has drawn this host in secret, and can prove nothing that a hostile one can't. So whatever share of the callers is refused, that share of the honest ones is. A quota for each prefix does nothing against 1,200 prefixes, and starves the crowded prefixes whose hosts depend most on asking.

88ea8599 refused nobody, and had callers take turns, eight at a time. Beside 60 greedy callers, with blocks of 64 KiB at 10 Mbit/s, the median delivery took 1.4 s for 5.3 s. But callers who read slowly hold their turns. Beside 200 of those, 5 of 68 deliveries had not come after 50 s, where all had come within 1.5 s. That attack needs no bandwidth, so it is the worse one.

A third try had callers wait only while most neighbours were being written to. The median was 2.6 s, and the link as full. It was dropped, since by reading a few slow neighbours would starve the honest callers.

## Tests

`TestCallersWhoAskForEveryBlockTakeLittleOfAHostsLink`.

## Read again

[Fetching in turns](../../gossip-fetches.md) has each honest caller ask one neighbour for a block, where it asked eight, so honest callers now need an eighth as much. A quota could be that much smaller, but would still refuse honest and hostile callers alike. No simpler rule was found.
