# Paused peers make healthy nodes withhold their votes

Fixed in be3fdbd. Found by the tester who checked a record of clients' requests.

## How it showed

Five of 40 daemons were paused for 7 s, five times. Eleven of the others blamed their uplink, and gave as little as 93% of their votes.

## Cause

A peer that wakes answers all its challenges at once, and ten late answers in a row proved a full link.

## Fix

See [late-answers](late-answers.md). The healthy nodes give all their votes now.

## Tests

`TestALinkIsNotFullBecauseSomePeersAnswerInBunches`.

## Cost

See [late-answers](late-answers.md).
