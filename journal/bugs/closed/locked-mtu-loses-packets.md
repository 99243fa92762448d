# On a narrow IPv4 path the node lost packets that any plain socket gets through

Fixed. Found by a tester who tried other projects' public reports.

## How it showed

A path's MTU fell to 1,000, under the least that Linux believes. The node got none of 240 votes of 1,024 bytes, and a newcomer served after 32 s, for 8.

## Cause

Linux locks such a route, and leaves it to the routers to cut packets. The socket forbade fragments, to spare the kernel choosing an ID, and gave that up only after an `EMSGSIZE`. That never comes on a locked route.

## Fix

The option and its fallback are gone. The socket has the kernel's default.

## Test

`TestRoutersMayCutPacketsOnALockedRoute`.

## Cost

The option [had saved](../../sampler-and-floor.md) 1.5% of a daemon's CPU under the usual attack, and 3 to 5% under a flood of pings. That was not measured again.
