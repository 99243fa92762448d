# A crowd kept a seat through the contest by subnet

Fixed; no release had it so. Found by a tester of the core, in the fix of [small-network-starves-crowd](small-network-starves-crowd.md).

## How it showed

Among 16 prefixes, a daemon alone in its /24 had 250 hosts in the next. It got 18 to 19% of its prefix's samples in two runs, where the half that goes by /24 owes it 25%. Before that fix it got 36 to 38%.

## Cause

A tenure's first contest goes by host, and gave the seat to the crowd. The second goes by subnet, but was held only if an outsider had entered it, which few ranks may. So the crowd kept the seat.

## Fix

Once a contest has passed a seat on, the one by subnet is held among the remembered hosts even without an outsider.

## Test

`TestVolunteersBesideACrowdKeepTheHalfThatGoesBySubnet`. In its three networks the volunteers are due 25, 37.5 and 25%. They got 17.6, 29.1 and 20.4%, and now get 27.9, 46.7 and 34.0%.

## Cost

At most one more handshake in each tenure whose first contest had a winner. The crowd has that many fewer samples.
