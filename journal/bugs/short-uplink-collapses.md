# A short uplink carries fewer votes than would fit

Open. Much improved in be3fdbd and 7b6954a. Found by a tester of the polls.

## How it showed

A voter that needed 350 kbit/s was given 70% of that, with a queue of 300 ms. That has room for about 49% of its votes. It gave 16 to 30%, and in some runs refused its own polls.

## Cause

The node learned of a full queue seconds late, and then cut its replies to a quarter.

## Fix so far

The link is gauged by pings: see [late-answers](late-answers.md). The node returns to just under the rate that last filled it, and a lone high reading cuts only a tenth. The same voter gave 32 to 43% in 12 runs of the last few versions, on a busy machine. The tester asks for three quarters of what fits, which is 37%, and 7 runs reached that. One refused 14 of its 280 polls.

**What stays open.** The node's own bursts, of draws and of its own polls, fill most of such a queue, so readings are often high while there is room on average. The pings also take about a tenth of that room. Spacing all packets at the link's own rate should end it, but the node knows that rate only in replies, not in bytes. The link is a quarter of what docs/volunteer.md asks for.

## Tests

`TestALinkThatIsALittleShortIsNotUsedUp` gives 71 to 80% of what fits over 16 seeds, and shows the rest as an expected failure. `TestOnALinkThatIsTooThinRepliesGiveWayToTheSampler` asks for more than it did on every link, and two of its five fail without the fix.

## What failed on the way

1. A bucket of 93 ms, filled anew at each reading. Callers that ask on one beat left a third of a low rate unused.
2. Lowering the ceiling at every high reading. The node's own bursts ground it down to half of the link.
3. Lowering it at none that stood alone. Behind a queue of 100 ms the rate then stayed where the sampler lost its draws, and 1 seed of 40 refused rounds. A reading that shows losses now cuts deeper, and none of 100 seeds refuses.
4. Halving the replies while the sampler repeats many challenges ("Try a brake on replies while the sampler loses challenges", 7794724). On that link the median share of votes fell from 79 to 45% of what fits, recovery elsewhere took up to 29 s, and 1 seed of 100 still refused.
