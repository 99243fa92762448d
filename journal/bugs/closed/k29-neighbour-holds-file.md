# An attacker in the publisher's /16 can hold up a file

Fixed by [offers that carry proof](../../key-succession.md#offers). Known from the design of signed files. The sections before "The redesign" describe dc743fb.

## How it showed

A file leaves a node that nobody draws only as an offer to its peers. A neighbour in that node's /16 can spend the prefix's one offer at each of them. In a test with 100 peers, one address held a file for the whole hour.

## Cause

An offer is only a claim, and checking it costs a fetch. So each prefix has one in 10 minutes, and the loudest address got it.

## What is mended

Once a prefix's offer has brought nothing, its next ones go by lot. Each node admits all of its addresses, or a secret half, quarter, eighth or sixteenth, and draws again every 10 minutes. The file needs only one node that admits the publisher and no neighbour. In the same test one or four addresses hold it for under 10 minutes if they have just begun, and under a minute if they have been at it for longer. Liars can cause no more fetches than before.

Where 33 prefixes or more answer a node, a first offer goes by lot too. The same neighbours then hold a file for under a minute whenever they began. Each node turns three honest offers in five away, and all of 33 do so once in ten million times.

It costs 2 KiB at a node that gets offers. An honest offer that failed can be repeated at only two nodes in five in each period.

## What is left

In a smaller network a prefix's first offer is always followed, so a neighbour who knows when a file is coming can spend it. A lot there could delay a file with no attacker. A neighbour with a hundred addresses, or behind the same one, is in nearly every lot. An offer for each address would let attackers with many use up the node's one fetch a second. Publishing at a node that others can reach avoids all of this.

## The redesign

An offer holds a publisher's signature of the file's rank, and nothing is rationed by prefix.

## Tests

`TestANeighbourCannotHoldUpAFile` and `TestAFileWithoutAProofGetsPastANeighbourWithAFewAddresses`.
