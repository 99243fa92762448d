# Voters on poor links get few votes, and mostly hostile ones

A limit, which the threat model states. It was fixed in be3fdbd for voters whose timeout suits their link. Found in the lab's scenario `voting`.

## How it showed

Voters with 10% loss and round trips of up to a second seldom finalised at a timeout of 500 ms, and up to 71% of the votes that reached them were hostile.

## Cause

There are two. A reply can't come within a timeout that is shorter than its round trip, and attackers are the nearest peers. And a longer timeout did not make up for loss: both repeats were due within half a second, when most of the round was still silent, so neither was sent.

## Fix

A round that is mostly silent keeps its repeats until most peers have replied, up to half its timeout. With 10% loss each way and round trips of 520 to 800 ms, a timeout of 2 s now gets 99% of the votes, where it got 82%.

**The limit.** No node can bring in a vote before it arrives, and the timeout is the caller's. The result has all 20 places, so a tally against the round's size stays safe. We did not run the scenario again.

## Tests

`TestACallerOnAPoorLinkGetsItsVotesIfItWaitsLongEnough` fails without the fix. `TestAShortTimeoutGivesAttackersMoreOfTheVotesButNoMoreOfTheRound` shows the limit, and that the tally stays safe.

## Not chosen

Sending each query twice at once. With 10% loss each way and round trips of 470 to 750 ms it gave:

| Timeout | Votes | Hostile points too many |
|---|---|---|
| 500 ms | 19%, from 18% | 41, from 46 |
| 700 ms | 81%, from 69% | 2.3, from 4.5 |
| 1 s | 97%, from 82% | 0.4, from 2.2 |

It does not mend the short timeout, and it doubles the queries and replies. A caller could do it only when its rounds are late and incomplete, but a full link looks the same, and must get no more packets.

## Cost

On such a link 40 to 50% of the queries are repeated. At timeouts over 1 s the second repeat comes later than before.
