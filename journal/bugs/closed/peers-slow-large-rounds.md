# Peers took large rounds under four polls a second

Fixed. Found by a tester of the polls.

Peers that said they were overloaded left rounds of 40 two polls a second, and rounds of 100 under one. The least ration was in queries, and fitted rounds of 20. The one poll a second of a node that is itself overloaded had the same mistake.

A node is now owed four polls a second, or that one, whatever its ration. When one is owed, all clients that are ahead are forgiven as much as lets the next of them poll, so they take turns. Real daemons make four a second at each size.

The cost: in a real overload, large rounds shed less load.

80b772e9 capped each poll's charge instead, and real daemons still fell short with it.

`TestOverloadedPeersLeaveFourPollsASecondOfAnySize` failed without the fix. `TestAnOverloadedNodeMakesAPollASecondOfAnySize` covers the other floor.
