# One address takes half of a volunteer's votes

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

One address sent 400 or 900 empty queries a second to nodes with uplinks of 1 Mbit/s. Honest callers lost up to half of their votes, and the nodes refused rounds with `cut_off`.

## Cause

Quotas applied only while the rate was cut, the cut came late, and the flooder's own refused queries raised the rate until the link was full again.

## Fix

A reading is taken after every 400 replies, so the cut comes within about 3 s. See [late-answers](late-answers.md). Queries beyond their quotas then get only the top of the bucket. While only they want more, the rate falls whenever a reading meets any queue. The honest callers of the same nodes now get 99% of the votes, and no round is refused.

## Tests

`TestALinkIsNotForOneAddressToTake`, in which 31 rounds were refused without the fix. On seeds 1 to 40 the others got 96% or more.

## Cost

The first seconds of such a flood still cost votes. One that comes [in pulses](../open/pulses-fill-uplink.md) takes a rule of its own. A flood from thousands of prefixes, each within its quota, still takes its share of a link that it fills.

## What failed on the way

Raising the rate for the flooder as for anyone, only more slowly near a known ceiling. The first overshoot, before any ceiling was known, cut the node off.

## Not chosen

A standing quota of 60 a second for each address. A schedule at the shortest interval in a small network asks more than that, and would lose votes on idle links.
