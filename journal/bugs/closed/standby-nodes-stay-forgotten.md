# Forgotten nodes on standby stayed so for minutes

Fixed. Found by a tester's record of real daemons.

26 of 140 nodes were on standby, and a fifth of the packets were lost for 45 s. Two minutes later 5 to 8 nodes still lacked a live prefix, and their censuses gave the low count as exact.

**Cause.** Lists named the holders of seats, and peers on standby are passed over for those.

**Fix.** Lists name the winners of draws, seated or not. Those that were passed over get their share of the winners and no more, so attackers gain no room in lists by going on standby.

**Test.** `TestListsNamePeersOnStandbyAsOftenAsOthers`.
