# A crowd kept a seat through the contest by subnet

Fixed; no release had it so. Found by a tester of the core, in the fix of [small-network-starves-crowd](small-network-starves-crowd.md).

## How it showed

Among 16 prefixes, a daemon alone in its /24 had 250 hosts in the next. It got 18 to 19% of its prefix's samples in two runs, where the half that goes by /24 owes it 25%. Before that fix it got 36 to 38%.

## Cause

A tenure's first contest goes by host, and gave the seat to the crowd. The second goes by subnet, but was held only if an outsider had entered it, which few ranks may. So the crowd kept the seat.

## Fix

The drawn holder, who also won by subnet and is still verified, has the seat again for that contest's part of the tenure, unless the contest has another winner. One on standby does not.

## What did not work

In e88a025 that contest was held among the remembered hosts even without an outsider. That gave the same shares, but took a handshake: a seating cost 1.054 challenges in `TestContestsAreRareOutsideACrowd`, which allows 1.05. It now costs 1.035.

## Test

`TestVolunteersBesideACrowdKeepTheHalfThatGoesBySubnet`. In its three networks the volunteers are due 25, 37.5 and 25%. They got 17.6, 29.1 and 20.4%, and now get 27.1, 44.9 and 33.7%.

## Cost

The crowd has that many fewer samples.
