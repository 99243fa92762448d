# Attackers in a tenth had most of a bursty voter's polls refused

Fixed. Found by a tester of the polls.

690 of 1,000 polls were refused as `overloaded`. A review compared strain with the ballots that had settled since the last. Attackers voted late, and so had reviews to themselves.

Polls that begin in the same span now form a cohort, and strain is compared with all of its ballots. The same daemon refuses none.

The cost is that a review waits for the cohort's polls to end. As 80b772e9 had it, that delayed the start of a ration, and attackers got 12.4% of the votes at twice the limit, which `TestOverloadCostsOnlyTheExcessPolls` refuses. So while there is no ration, a cohort is reviewed as soon as it is over the quarter. They then get 12.3%, and had 12.2%. Each host has 60.5 good polls a second, and had 62.4.

`TestATenthOfThePeersSlowsNoPollsByTimingItsVotes` failed without the fix.
