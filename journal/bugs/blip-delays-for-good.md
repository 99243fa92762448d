# One blip can cost fast voters their votes for good

Open. Found by a tester of the polls.

After an outage of 100 ms, voters at 20 polls a second with a timeout of 150 ms kept a third of their votes. Spacing delays replies, which look lost and renew it.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It tells late replies from lost ones, and bounds how long packets are held. It was not tried on real daemons. That commit fails `TestAPolicerCostsAVoterFewOfItsOwnVotes` from 333 queries a second.

`TestALateReplyIsNotTakenForALostOne` shows the cause.
