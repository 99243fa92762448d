# After a short outage, each lost reply costs a vote

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

A minute after two outages of 2 s, nodes that lost one reply in ten gave only 90% of their votes.

## Cause

For five minutes after any proof of a full link, true or false, every repeat was shed.

## Fix

An outage is no such proof. See [late-answers](late-answers.md). After a true one, all repeats are shed only while queries within their quotas are being refused. Otherwise they get an eighth of the replies for five minutes.

## Tests

`TestALinkThatHasBeenDownStillMakesUpForLostReplies`, which got 88% without the fix.

## Cost

In those five minutes, callers that repeat on purpose can use up that eighth.
