# A node never joins if its host's look-ups take over 6 s

Fixed in 6d6aebe. Found by a tester of hosts and routers.

## How it showed

Three hosts could resolve their seed within 10 s, because a name server was down or ignored AAAA questions. Their nodes never did.

## Cause

Each look-up was cancelled after 6 s. The resolver starts from its first server every time, so no try got further than the last.

## Fix

The delay is reported after 6 s, and the look-up goes on for up to three minutes. All three serve within 60 s.

## Test

`TestASlowLookUpIsReportedAndItsAnswerTaken`, for look-ups of 5 s to 2 minutes.

## Cost

None. Asking for the two families apart was not needed: the resolver returns what it has when its own time is up.
