# Tests changed for a packet lost in a split, and for facts in an Answer

A second reader's verdicts, from the diffs.

| Tests | Verdict |
|---|---|
| `TestAnOverloadedCallerAsksNoHarder` | Rule replaced, and weaker. A caller that loses most of its packets may now ask each peer twice, which `TestARoundThatStaysMostlySilentIsAskedAgainOnlyOnce` bounds. `TestACallerWhoseLinkIsFullAsksNoHarder` keeps the old limit, but sets the meter's finding by hand. One round's silence can't tell a split from such a link, so the old test and the promise could not both hold |
| `TestOneLostPacketCostsNoVoteHoweverManyPeersAreSilent` | New, and exact |
| `TestEveryCutOrForeignPacketIsRefused`, `TestOtherNetworkCompletesNoHandshake` | Rule replaced, for Answers only. `TestAnAnswerOfAnotherNetworkProvesNothing` shows that one fails by its signature, and the second still demands that it draws no packet |

## What it gains

In the package's model, a tenth of the packets were lost, and at most one for each vote. These are the shares of the reachable peers' votes that came, with round trips of up to 40 ms:

| Timeout | In reach, of 20 | 0.8.2 | Now |
|---|---|---|---|
| 700 ms to 3 s | 5, 9 or 12 | 82 to 90% | 100% |
| 250 to 650 ms | 5 or 9 | 82 to 83% | The same |
| 400 ms | 12 | 100% | 88% |
| 500 to 650 ms | 12 | 90% | 88% |

So the promise holds at the default timeout. Under 662 ms a mostly silent round is never asked again, where 0.8.2 sometimes did.

Forty daemons were split 16 to 24, and six of the 16 polled until they refused. With a tenth of their queries or replies lost, 8 of 694 votes were missing, which is what two losses explain. Three more runs had 0.7 to 1.9%. A first run, in which 12 nodes made their first polls on busy cores with 5% lost each way, missed 3.6% at the default timeout and 6.7% at 1 s. That was not traced. 0.8.2 missed 8% there.

## A later reading

`TestARoundThatStaysMostlySilentIsAskedAgainOnlyOnce` allows one repeat for each query, which is just the rule, at the default timeout and the longest. `TestACallerWhoseLinkIsFullAsksNoHarder` has the old workload and limit. That a real link sets the finding which it sets by hand is left to the tests in `test/uplink`. Neither is weaker than the rule needs.
