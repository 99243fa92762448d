# Hostile crowds took all of a great crowd's marks

Fixed, unless their lists also [lie about that crowd](../open/k15-crowd.md#what-is-left). Found in [a second reading](../../great-crowds.md#a-second-reading).

## How it showed

Beside 100, 400 or 1,200 hostile crowds, none of 1,500 lists marked a host of the honest one. At a node that nobody calls, 26% of that crowd's samples then went to a host new to its seat.

## Cause

Crowds shared 128 cells, and a hostile one kept its cell for good. Fair cells had been judged useless, since a list has room for 8 of 1,200. But that was so only because a mark was thrown away unless its crowd had a contest in that very second.

## Fix

Each crowd has a cell of its own, up to 4,096, and lists begin at a random one. A node keeps the latest two marks of each crowd for its next contests by host, where they win if nobody else enters.

It reads a list a second and draws 20 prefixes. So if a tenth of all prefixes are crowds, each is marked four times for each of its seats, at any size of the network. The 26% are now 59%, where that model allows 75%.

## Tests

`TestHostileCrowdsLeaveAGreatCrowdItsShareOfTheMarks` and `TestHostileCrowdsLeaveAGreatCrowdItsMarks`.

## Cost

About 200 bytes for each crowd, by arithmetic. A liar's mark can now cost a challenge long afterwards, so only the first eight of a list count. That is under one dead host a second from all liars together.
