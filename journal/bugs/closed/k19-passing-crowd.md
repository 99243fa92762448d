# A crowd that stays for a minute stops young nodes

A limit, by choice. [A confirmed floor](../../confirmed-floor.md) ended it, but let nodes draw 18% in a cut after a growth. So [every node now goes by the largest size that has held](../../one-size.md), until a person accepts the loss. Known from earlier work, and shown on real daemons by a tester of the known bugs. What follows is from before both.

## How it showed

Daemons served for 70 s beside a crowd, which then left. They refused though their floor was met, and `status` did not name the cure.

## Cause

A crowd that has left looks just like a cut under a stale floor. No rule can serve in the one and refuse in the other, and fairness wins: see [k5-stale-floor](../open/k5-stale-floor.md).

## What was done

A size must have held for half of the time served, up to a whole day where it was 48 minutes. The spans used to add up to only 40% of that time, and add up to 49%. So a node that has run for two days ignores any crowd that stays for less than a day, and the busy hours too. `status` names `reset-reach`, and one signed file with a higher `shrunk-at` cures all nodes.

Young nodes halt more often, and the halt does not fade, since a cut would fade with it. Of four daemons each, 150 s after the crowd had left, these refused:

| Crowd | Two thirds (the tester's two runs) | Four fifths (one run) |
|---|---|---|
| 30% | 0, 0 | 1 |
| 40%, and the attackers go silent | 0, 2 | 3 |
| 60% | 1, 2 | 1 |
| 200% | 4, 4 | 4 |

On the other side, 16 daemons in a cut to 68% went from 4 over 15% to none serving. A restart carries only 48 minutes of service over, since the spans are not saved, and a node that restarted daily would otherwise never learn of growth.

## What else was weighed

Each way back to b4fec10's fewer halts lets a node that has served pass 15% in some cut, so none was built:

- Two thirds of a young size. Attackers then have a mean of 15%, which is the table's other side.
- A young size that fades while the node refuses. A long cut would wear it down too.
- Serving when older peers do. They also serve in a cut that follows a real growth, which they learn last.

A crowd also counts at once if [a map comes during its visit](map-in-a-visit-halts.md).

A second reader could not refute this. A young node gets the same packets whether a quarter of its network has left or is cut off, so a rule can only move the age at which it trusts a size.

## Tests

`TestACrowdThatLeavesHaltsAYoungNodeOnlyIfItsFloorIsNotConfirmed` and `TestUnderADailyConfirmationNoCrowdHaltsANode`.
