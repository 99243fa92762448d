# Requests without a cookie filled a thin uplink

Fixed for voters (K24, and the floods of K81). A second reader of the uplink's rule found it.

## How it showed

Each such request drew a packet, whether the link had room or not. A real daemon on 1 Mbit/s, behind a queue of 1 s, gave none of 2,000 votes under 1,300 Pings, 900 Challenges or 2,000 queries a second. Under the last two it refused its own polls too. Sending the sampler's packets first had made the smaller floods worse than in 0.7.1, before any release.

## Cause

Only votes waited for room, and only votes paused in a trial. So the link was never timed, and a limit would have shed the wrong packets.

## Fix

Everything that others can draw passes the same door (`poll/courtesy.go`). It is sure of half of the timed rate, in which the addresses that ask least come first. Beyond that it needs spare room, and pauses in a trial, as a query beyond its quotas does. A challenge that finds no room gets a cookie, and with that its Answer, unless [Answers alone take most of the link](challenges-hide-a-full-link.md). The rule that counts such packets at a part of the rate seemed needless now, but [a voter's own long queries need it](../../votes-leads.md).

The same daemon gives and gets every vote under each of the three floods. In virtual time, two floods at once behind a queue of 100 ms leave 96 to 99% on six seeds, where they left 82%.

## Tests

`TestALinkIsNotForRequestsWithoutCookiesToTake` has nine floods behind four queues. `TestSteadyQueriesThatLackCookiesLeaveAThinLinkItsVotes` was the expected failure. `TestOnAFullLinkEveryRealChallengerIsAnswered` guards the other side: a fixed quota for each address lost up to 6% of honest challenges, at the start of each period.

## Cost

On a full link a challenge may take a second round trip, and in a trial an Answer may wait 217 ms. A limited node has a table of 32 KiB. The first seconds of a flood still fill the queue, until two trials have timed the link.

A flood from ever new forged addresses can't be told from honest first requests, so those get cookies only in proportion, as they did from the modem (K32). A node that does not use polls does not time its link.
