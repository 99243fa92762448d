# One lost packet costs the vote of a peer that takes over half of the timeout

Open, and a limit of any caller that waits before it asks again. Found in records of real daemons, at a few votes in a million.

A silent peer is asked again after 338 ms. If its reply then takes over 360 ms, with the round trip, its gathering and its application, the default timeout has passed. A stall of either machine can make it so, and so can a peer that holds its replies back to time its link. A longer `Timeout` cures that.

`TestOneLostPacketCostsTheVoteOfASlowerPeer` shows it. [The argument](../../queue-or-split.md#why-one-lost-packet-costs-no-vote-cant-hold-without-exception) has had [a second reading](../../last-wrong-answers.md#one-lost-packet).
