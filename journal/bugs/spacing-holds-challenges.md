# On a busy core, challenges wait behind queries

Open. Found by a tester of the polls.

Challenges were held for up to 0.85 s. Spacing has one queue, and lets 16 packets go however late the step.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It sends the sampler's packets first, and all that are held after 100 ms. It was not tried on real daemons. That commit fails `TestAPolicerCostsAVoterFewOfItsOwnVotes` from 333 queries a second.

`TestAChallengeDoesNotWaitBehindSpacedQueries` shows the cause.
