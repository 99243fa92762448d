# One liar can have a closed advertised port called reachable

Fixed. Found by a second reader of [the knocks](../../knocks.md), in a model.

## How it showed

A home advertises a closed port, and its router changes its source port. One contact that named the advertised port every 30 s had `status` say reachable for 571 s of 600. A mapped port, and an address with another IP, had the same fault.

## Cause

A packet does not show by which port it came, and the verdict believed any caller.

## Fix

Every address that packets don't leave by now gets the test of a guessed port: drawn peers are asked to ping it, and twelve more must come than stay away. Until then `status` says unknown. A packet that arrives at that very address of the host needs no test.

Peers grant only a ping in 50 s to another IP address than they see, which would starve such a test in a small network. So there a drawn peer also counts if it has lately named the address by itself.

## Cost

A ping in 5 s, and "reachable" comes twelve round trips later. Over a round trip of 2 s it stays unknown. For an address with another IP, one who forges most peers' addresses can still mislead `status`.

## What failed

A tester showed that the test never passed behind a router with random ports and the manual's short timeout, since a holder's cookie was for a port that had gone. A guess had the same fault. Behind such a router the node now pings the peer first.

## Tests

`TestAPortIsFoundBehindARouterThatSoonGivesEachFlowAnother`, `TestALiarMakesNoClosedAddressReachable` and `TestAnAddressElsewhereStaysReachableThoughPeersGrantNoMoreVisits`.
