# On a busy core, challenges waited behind queries

Fixed. Found by a tester who checked records of the wire.

Among 30 voters and 60 busy loops on one core, 460 of 38,774 challenges were held for up to 0.85 s, and 874 queries left after their polls had ended. Spacing had one queue, and let 16 packets go however late the step.

A voter now sends the sampler's packets first. If it finds that it has held packets for over 60 ms without a step, it holds none for a second. In the same case none of 40,634 challenges was held, and no query was late.

The cost: a voter that is both starved and behind a policer loses the ends of its bursts.

`TestAChallengeDoesNotWaitBehindSpacedQueries` and `TestAVoterWhoseStepsAreLateHoldsNoPacketsUntilTheyArePrompt` cover it.
