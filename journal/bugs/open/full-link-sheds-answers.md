# A voter on a full, thin link leaves some real challengers unanswered

Open, as the price of [another fix](../closed/challenges-hide-a-full-link.md). A [stated rate](../../stated-uplink.md) ends it: `TestEveryRealChallengerIsAnsweredAtAStatedRate`. Found by a second reader of the tests.

## How it showed

`TestOnAFullLinkEveryRealChallengerIsAnswered` wanted 99% of 200 challenges a second answered, on 0.65 Mbit/s that votes alone would fill. 0ea0c4a7 made that 130. At 200, today's node answers 4,967 of 6,000.

## Cause

Answers may take only 55% of a limited link, so that the node's own draws have room. A usual node gets about 20 challenges a second.

## What failed

Before 0ea0c4a7 Answers had no limit, and the test passed. But a real voter on 0.4 Mbit/s then refused for as long as it was watched, and so does the one in `TestRealChallengersLeaveAThinLinkItsSamples`.

A share of 62% answers 5,512 of the 6,000, and one of 68% answers all, with no refusal in that test. Neither was kept: that only moves the edge to the test's rate, and the real voter was not run with them.

## Test

The case of 200 is back, as an expected failure. It fails in earnest under 75%.
