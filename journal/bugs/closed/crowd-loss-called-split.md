# A loss that also empties crowded prefixes is counted too low

Fixed. Found by a tester of the new comparison of censuses.

## How it showed

Of 3,000 prefixes with five hosts each, 40% went, and four hosts of each of the rest. Censuses said `split` for 5 minutes, and then suggested a floor of 1,317 where 1,440 is right. In a loss of 23% with a crowd in 6% of the prefixes, nodes refused for 82 to 130 s while a newcomer served.

## Cause

There were three.

- A live prefix is silent to a node whose four hosts there have gone. Lists name the one that stayed, but it had lost to those four by rank, and went on losing until a draw found them dead. [A fresh start](../open/crowd-in-same-prefixes-halts.md) ended that only for a crowd in most prefixes.
- A prefix's hosts are asked in turn, and each turn waited for a step. In a halt the fourth host's answer often came after the 4 s that it had. The model's even steps hid that, and daemons counted 6% too few for it.
- A census kept the draws from before the node had found the hosts that stayed.

## Fix

A *renewal* (`learn/renew.go`) begins when clearly more draws than usual find a full prefix silent, or are answered by a host that was not asked first. For a minute, or to the end of a halt, any listed host then gets a prefix's last place. After 25 s, when lists no longer name the dead, the node pulls a list from the winners of its draws, one for each 64 prefixes. On the second sign it does so at once too. It forgets nothing else and needs no new proof, so it can do this in a real split, or while it serves. It replaces the fresh start for silent full prefixes.

All hosts that are left are asked 1.75 s before their seat starts.

A census counts only from the end of a renewal or a fresh start. Until then its interval reaches up to all that the node remembers, and a comparison says `unsure`.

In the model, on six seeds each, so many of the live prefixes were hidden a minute after 20 guests had left each crowded one of 12,000:

| Crowded | Prefixes lost | Before | After |
|---|---|---|---|
| A thirteenth | 22% | 3.2 to 4.0% | 0.0% |
| A quarter | 40% | 11% | 0.0% |
| A third | None | 19 to 20% | Up to 0.2% |

Eight daemons, with 12 guests in a third of 3,000 prefixes, counted 1,771 to 1,829 for 1,800, and said no `split`. Those of 0.8.0 counted about 1,530, and said it for 4 minutes. In the loss of 23% they refused for up to 47 s, and a newcomer for 24.

## Tests

`TestTheHostsThatACrowdKeptOutAreKnownAMinuteAfterItLeaves`, `TestAHaltedNodeWithUnevenStepsAsksTheLastHostOfAPrefixInTime`, `TestACensusIsTrueOrUnsureWhenItsNodeFindsHiddenPrefixes`, and `TestAttackersWhoFeignALeavingCrowdCastDoubtOnlyOnTheStartOfAHalt`.

## Cost

Any cut of crowded prefixes costs 190 lists among 12,000, which is three minutes of gossip, and its censuses are firm up to a minute later. Attackers can feign the sign once in 2 minutes. For half of the time, one of a full prefix's four places then goes to the host that was named last. That moves no sample between prefixes.

## What failed

With renewals alone, a crowd in every prefix halted nodes for 18 to 33 s, where a fresh start takes 14. So that stays, for a node that is cut off all the same.

A tester of the fix had the crowd leave just after a renewal, which no other may follow for a minute, or over 90 s. Daemons then counted 1,610 for 1,800. So the last places stay open through a halt, and gossip fills them (`TestACrowdThatLeavesJustAfterARenewalHidesNobodyForLongInAHalt`). That takes 11 s for each two thirds among 1,800 live prefixes, and by arithmetic 45 s among 7,200. The census does not start afresh for it. Both of that tester's scripts pass.

At first each loss was found again after 2 minutes, and censuses never became firm. Attackers could do that on purpose, and so keep a halted network from its cure. So nothing starts a census afresh after the first 5 minutes of a halt. A crowd that leaves later lowers the draws of under a minute, of the five that a census counts.

The hosts that a renewal finds answer after dead ones, which passed for a crowd that had just left. So 3 of 40 modelled nodes in a cut started afresh, and threw them away. During the last reading that now takes half of the answers, for a third, and none of 120 did.
