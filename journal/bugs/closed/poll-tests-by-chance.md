# Two tests of polls depended on the instant at which they began

Fixed. Found by running each test of the root package many times. Both tests were wrong.

| Test | Failed | Cause | Fix | Then passed |
|---|---|---|---|---|
| `TestAPollTakesOneRoundTripAndOneQueryForEachDistinctPeer` | 3 of 743, with 272 ms against 269.75 | It polled in the last second of the join, when a node sends up to 22 KB at once. A voter spaces its bytes, so in the run that was traced the queries waited 18 ms. Later bursts have about 10 KB | The voters settle for 5 s. The limit is the same | 1,280 of 1,280 |
| `TestAPollThatWasOpenInAPauseGivesNoOldPeers` | 1 of 866 | A vote came before the pause, and was rightly given. The network has no delay, so a voter that steps at the poll's instant can reply at once | All steps of that instant end before the poll begins, and the pause follows a nanosecond later | 1,720 of 1,720 |

The runs had a cheap stand-in for the nodes' signatures.

## Cost

None.
