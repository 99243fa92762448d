# One choke could halt a node for an hour, and attackers could cause it

Fixed. Found by a review of the code, in the core's model. Neither the bug nor the fix was run on daemons.

Attackers answered 1.5 s late while a node refused. After a cut of 34% that became one of 23%, 6 of 60 nodes among 2,000 prefixes took that for a full router, and at least three still refused after 2 minutes. The review saw two refuse for an hour.

## Causes

- A node that had choked had to make 53 tries a second for 35 s before a proof counted. A spent budget earns 28, and hope kept it spent.
- The sign of a choke was a fifth of late answers among 100 tries. Attackers are a seventh of the answers, and chance added the rest.

## Fix

The first condition is gone. And unless the count is under 60%, where later tries can take a choke back, the late share must rule out attackers at a thousand to one. A lucky proof of the floor no longer renews the hold.

| The strict test applies | Of 60 attacked nodes, choke | A router of 4,096 entries is noticed in 4 s |
|---|---|---|
| Never | 6 | Yes |
| Always, at 1,000 to one | 0 | No |
| Always, at 30 to one | 2 | No |
| **Over a count of 60%** | 1 | Yes |

A full router makes only 24% of the answers late, but takes the count to 30 or 45%.

**What is left.** In a cut of over 40%, late attackers can still cause a choke, which costs one hold of 35 s unless the next 100 tries take it back.

**Cost.** Behind small routers and thin links, the five cases of the routers' test serve 72 to 84% and 59%, for 74 to 83% and 57%.

**Tests.** `TestAttackersWhoAnswerLateDoNotPassForAFullRouter` and `TestOneChokeHaltsNoNodeForLong`.
