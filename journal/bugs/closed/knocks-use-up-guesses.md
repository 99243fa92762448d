# A small network in which half are homes with a rewritten port takes over a minute to start

Fixed. Found by a tester of the core, on daemons. The fifth release never started such a network.

## How it showed

Of 9 to 16 nodes, a third to a half forwarded their port, behind routers that gave their packets one other port. All served only after 62 to 74 s, in 9 runs of 9.

## Cause

Such a home has peers ping the port that it guesses, and counts one that stays away against it. Meanwhile it asks four times a second for a knock at the closed port that its packets leave by. Peers served both from one ration, so the knocks used it up, and the guess kept losing its lead.

## Fix

Knocks have a ration of their own. Seconds until all serve, in a model, on ten seeds:

| Nodes, and homes among them | One ration | **Two** | Two, and an earlier canvass (not kept) |
|---|---|---|---|
| 12, 6 | 56 to 80 | 46 | 24 to 31 |
| 16, 8 | 74 to 102 | 41 | 26 to 31 |
| 40, 20 | 54 to 70 | 32 to 33 | 27 to 28 |

On daemons with far links that was not enough, until [a second cause](moving-home-drops-its-port.md) was mended.

The last column canvasses whenever the holders have not voted for 10 s, though they could. That is only quicker, and has more nodes canvass, so it was dropped.

## Test

`TestANetworkStartsWhereHomesLeaveByOneOtherPort`, at five sizes.

## Cost

A node sends up to six small pings a second to its callers' own addresses, where it sent three.
