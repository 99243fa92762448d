# Closed addresses were counted, and locked newcomers out

Fixed, for addresses that are closed when they first come. New in 0.9, with stated sizes. Found by a tester of homes, in three forms.

## How it showed

| Script | The network | Before | After |
|---|---|---|---|
| `firewalled-peers-lock-homes-out` | 14 open nodes, and 8 public ones behind closed firewalls | A new home required 17 prefixes, reached 14, and never served | It served after 4.5 s |
| `closed-ipv6-locks-newcomers-out` | 20 homes that forward IPv4 and leave IPv6 closed | A node that is not announced required 37, and reached 28 | 4.5 s |
| `advertised-node-sampled-elsewhere` | A home that has opened only its stable IPv6 address | 302 of 600 samples named the closed, temporary one | None of 605 |

## Cause

Under 4,096 prefixes an address that the kernel, the operator or the router vouched for was announced untested. In so small a network a node calls every peer often enough to keep a hole open for each. So peers verified the closed address for good, and counted it in the size that they state. It never calls a newcomer that is not announced, and such a newcomer could then never reach that size.

## Fix

Where peers knock, no address is announced before a knock or a stranger has reached it (`awaitsKnocks`). Homes already went by that rule. The tester proposed to end only the lasting exemption. That would not do: one announcement in the first minute puts the address in memories, and its holes keep it there.

Three cases still announce untested, since no knock is to be had:

- The floor or the memory is of 4,096 prefixes or more. Holes then reach few peers. The floor counts too because every memory is small in a launch, when attackers could hold up announcements by promising knocks.
- Over two thirds of the lists say that their senders don't knock.
- The node has never known 8 prefixes, 10 s after its first reply. A lone seed whose firewall drops its knocks learns that only from an announced peer, so such a launch would never begin.

## Options

| Option | Verdict |
|---|---|
| A node whose test has failed withdraws | Not built. By then peers have counted it for 50 s, so its going is a loss. An upgrade would halt a network with many such nodes at once |
| Peers leave unconfirmed addresses out of the size that they state | Not built. It needs a flag in every Answer, and a second count in the gate |
| Gate the visits to an advertised address too | Built, and taken back. One peer that falsely echoes the address then kept a home unsampled (`TestFalseEchoDoesNotStopTheVisits`). A visit uses no hole, so it is a test itself |

## Test

`TestInASmallNetworkOnlyAnAddressThatAKnockHasReachedIsAnnounced` varies the size, who vouches, and a renewal. Three more in closed_test.go hold the cases above.

## Cost

- In a small network a public node is announced one knock later, which is two round trips.
- A network whose floor counts firewalled servers loses each one that its peers forget, and gains no new one. The changelog has the step.
- **An address can still be counted though it is closed:** if its port is closed after it has passed, if its node runs 0.9.1, or if it is among the first seven of a slow launch. [That stays open](../open/closed-later-stays-counted.md).

## What the fix's tester found

| Script | What happened | Now |
|---|---|---|
| `mute-seed-announces-closed` | A newcomer went by its first list. If that was from a seed that can't knock, all 8 closed nodes were announced | Knocks are awaited until 8 lists have come, and while a third of them promise one |
| `seed-outage-announces-closed` | The same, after an outage had made the seed doubt its knocks | The same |
| `outage-announces-closed` | An outage shrank a memory under 8, which passed for a launch | A launch ends for good once the memory has had 8 |
| `late-seed-announces-closed` | Nodes that had waited a minute for their seed had used up their eager asking, so the 10 s ran out unasked | The probation begins anew with the first reply after a silence |
| `outage-blames-port` | A regression: an open public node whose link was down for 2 minutes was told to open its port | No such address is judged while no peer replies |

Each has a test in closed_test.go that failed before.
