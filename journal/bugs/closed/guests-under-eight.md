# With a map, a small network at small providers counts under eight prefixes

Fixed by [a quota for each AS](../../as-quota.md), which merges no two providers. What follows is about the buckets that it replaced. Found by a tester of the fix of [cloud-escapes-cap](cloud-escapes-cap.md), which caused it.

## How it showed

14 daemons in 14 /16s, each in a random route of the real map, had that map and a floor of 8. b4fec10 counted 12 or 13, and all served. After the upgrade they counted 5 or 6, and 3 or 4 in a second such network. None served, also after `reset-reach`, and no floor is lower. Upgraded to bb82af6 instead, the first counted 11 or 12 and served.

## Cause

Under a floor of 60 every AS that was in three ranges was a guest, and all guests are one prefix.

## What is mended

Only an AS in over 16 ranges is a guest. The first network then counted 9 or 10, and all 14 served. That [lets smaller ASes pass their cap](cloud-escapes-cap.md#what-is-left).

## What is left

Nodes at larger providers still merge. Such a network must do without the map. Of 1,000 modelled networks in random routes, a node counted under eight others in so many:

| /16s | 12 | 14 | 16 | 24 |
|---|---|---|---|---|
| b4fec10 | 0 | 0 | 0 | 0 |
| Guests of any size | 825 | 681 | 465 | 66 |
| **Guests in over 16 ranges** | 217 | 67 | 18 | 0 |

## What was weighed

Before that, the tester's model gave these counts for 100 /16s in random routes, under a floor of four fifths of the count. In brackets is the share of attackers in a tenth of the /16s.

| Rule | 16 /16s | 40 | 200 | 1,000 | Gives up |
|---|---|---|---|---|---|
| b4fec10 | 99 (10%) | 97 (10%) | 96 (10%) | 96 (10%) | Split ranges gain without bound |
| bb82af6 | 84 (12%) | 71 (14%) | 61 (16%) | 59 (16%) | The cap |
| Guests of any size | 51 (19%) | 46 (20%) | 37 (23%) | 60 (16%) | |
| A range goes to the AS with the most routes in it | 58 (17%) | 51 (18%) | 42 (21%) | 64 (15%) | Up to 2 of 100 at random addresses |
| Guests have four caps, by AS | 67 (15%) | 54 (17%) | 40 (22%) | 66 (14%) | Split ranges gain a tenth of the floor, which the brackets leave out |
| No cap on an AS in up to an eighth of the floor's ranges | 51 (19%) | 46 (20%) | 56 (17%) | 78 (13%) | The cap, for those |

None keeps both the cap and 15%.

## Tests

`TestOnTheRealMapTwelveNodesAtHostingProvidersCanServe`: none of 1,000 such networks counts under eight.
