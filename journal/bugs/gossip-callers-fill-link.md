# Callers can fill a gossip host's link

Open. It was a caveat in the manual.

## How it showed

With 20 callers that ask for every block, a host of four neighbours sends each block 23 times.

## Cause

A host that is nobody's neighbour lives on what it asks for, so every caller is answered.

## Fix

None was built. A quota needs a ranking of callers, or attackers would use it up.

## Tests

`TestCallersWhoAskForEveryBlockTakeLittleOfAHostsLink`.
