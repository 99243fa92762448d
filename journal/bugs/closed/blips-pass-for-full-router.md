# Two short pauses pass for a full router

Fixed. A tester of serving found it on real daemons.

## How it showed

Daemons were paused twice for 2.5 s. In a later loss of 23% all 20 refused, and `status` named no cause.

## Cause

The first pause opened a hearing. Its witnesses answered before the second, which made the next draws late, and the hearing compared the two. Its verdict then stood for an hour.

## Fix

A hearing compares the draws that were made beside its witnesses, and one with a stall in it is void. None of the 20 refused. A verdict that is wrong all the same [now costs under a minute](../../gate-by-draws.md#full-routers), and `status` names it.

## Test

`TestShortPausesAreNotTakenForAFullRouter` and `TestNodeThatHasChokedServesWithinAMinuteOnceItHasRoom`.
