# Attackers in a tenth can have most of a bursty voter's polls refused

Open. Found by a tester of the polls.

690 of 1,000 polls were refused. Strain is compared with the ballots that settled since the last review, and attackers choose when theirs settle.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It reviews together the polls that began together, once all have ended. With it, the case passed on real daemons. But `TestOverloadCostsOnlyTheExcessPolls` fails with 12 slow hosts, perhaps because reviews come later.

`TestATenthOfThePeersSlowsNoPollsByTimingItsVotes` shows the cause.
