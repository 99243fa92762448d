# A false claim to vote raises attackers from 10% to 12.5%

Open where 40 to 50% of the honest nodes vote, and fixed below that. Known from earlier work, and shown on real daemons by a tester of the known bugs.

## How it showed

Of 100 daemons 35 answered polls. Attackers in 11 more prefixes only said that they vote. Then 34 to 41 of the 65 idle daemons went on standby, and the attackers had 12.2 to 12.5% of the samples. No daemon passed 15%.

## Cause

An idle node went on standby once most of about 64 draws said that they vote, and stayed there down to a third. With 42% saying so, chance soon gave it such a run.

## Fix so far

Under two thirds, most of about 512 draws must say so too.

## What is left

Attackers can really vote, so any threshold has a band in which their tenth decides. Without a threshold, idle daemons would cost a voting network its votes. In the band they get the 12.5% that the manual gives for standby.

## Tests

`TestAttackersCannotTipANetworkInWhichAThirdVotes` for the fix, and `TestAttackersCannotTipANetworkInWhichNearlyHalfVote` for what is left.

## Cost

By calculation, where only 55% vote an idle node takes up to a minute to go on standby, where it took some seconds.
