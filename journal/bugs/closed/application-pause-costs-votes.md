# A short pause of the application costs votes

Fixed in be3fdbd. Found by a tester of the polls.

## How it showed

An application with six times the speed that it needed paused for 1 s. Each pause lost 20 to 52 of 80 votes, although callers waited for 3 s.

## Cause

Each repeat took a place of its own in the queue. Clearing that took over 150 ms, which counted as being behind, and all older queries were dropped.

## Fix

A repeat joins the query that waits or is being answered. The application is behind only if its queue has not shrunk in two spans of 250 ms in a row, since one may hold a pause.

## Tests

`TestAPauseOfTheApplicationCostsNoVoteThatIsStillAwaited`, which also wants each query handed over once. Without the fix a pause of 2 s in every 5 cost 18% of the votes.

## Cost

A true overload is noticed after half a second, not 150 ms. A query that an application takes and never answers is not handed over again when it is repeated.
