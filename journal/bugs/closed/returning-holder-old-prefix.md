# After a new AS map, a round could hold one /16 twice

Fixed; no release had it. Found by a tester of the fix of [crowd-keeps-seat](crowd-keeps-seat.md), which caused it.

## How it showed

Real daemons reloaded an AS map while contests were under way. For up to 17 s some rounds then held two peers of one prefix, though other prefixes were left.

## Cause

When a contest's winner has had its turn, the seat goes back to the holder that was drawn. That holder's reply was copied when the winner was challenged, with its prefix under the rules of that time. A change of rules regrouped the seats and the guests, but not a copy that an open handshake held.

## Fix

The holder comes back under the prefix of the winner, which has just been checked against the seat's (`view/contest.go`). The tester's case then had no such round.

## Test

`TestHoldersThatComeBackHaveTheirPrefixesUnderNewRules` has winners answer late, and checks every holder at every step across a change of rules.

## Cost

None.
