# A voter whose uplink has room takes it for full, and withholds votes

Open. Found by a tester of the polls, in the fixes of [varying-delay](varying-delay.md) and [pings-slip-through](pings-slip-through.md).

## How it shows

30 to 40 daemons poll each other over links with no limit on their rate. Without its fault no voter below shed a query.

| Fault | Effect |
|---|---|
| 25% random loss each way | Two voters of five shed 17% of their queries. b4fec10 shed 31 and 72%. |
| An outage of 0.4 s about every 2 s | Four of five shed 8 to 46%. b4fec10 shed 69 and 89%. |
| 40% loss for 20 s, and then 10 to 20% | All shed 11 to 24% in the next 100 s. The milder loss alone made none shed. |
| 680 or 800 ms added to the round trip, and a tenth of the prefixes ignore pings | It gave 65 to 71% of its votes for the first 30 s. |
| 800 ms added in 9 s of each 15, and such peers | It gave about 70% in two half minutes of four. With other far peers it did so throughout, also without silent ones. |

In the last two rows the callers wait for 2 s, so each withheld vote would have been in time. Before the fix of pings-slip-through those voters gave all their votes.

## Cause

There are two, both in `poll/gauge.go`. We read them from the code, and did not trace them.

1. Chance, or the start of an outage, loses a reading's last five pings, just as an overflow does. Twice in 8 s is proof for up to 5 minutes, and meanwhile each high reading cuts the rate.
2. Once a delay of 700 ms has stood for twelve readings, one lost ping is an overflow. One silent or very far peer supplies that, so attackers can too.

No fix was tried.

## Tests

`TestALinkWithRoomIsTakenForFullAfterHeavyLoss` and `TestASlowLinkWithRoomIsTakenForFullIfATenthOfThePeersAreSilent`, as expected failures.
