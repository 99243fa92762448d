# A date that is set back just as a round comes has `WhenDue` hand it over too late

Fixed. Found by `TestNothingStalePassesTheCheckAndThePaceReturns`, in about one run of four, after [catching up](../../catching-up.md) had come.

## How it showed

The date was set back by 6.3 s. Over 8 s later `WhenDue` yielded a round from before that, whose expiries were as much too late. An older peer would have been stale.

## Cause

A source dates a round, and `WhenDue` read the date again to learn when that is due. A step back between the two readings, for which the application's `early` left room, put the round off by the whole step, and its expiries with it. 0.9.2 has that too. At four rounds a second it then dropped the round as overtaken, along with 23 others, but at a long interval it yielded it. Catching up took that accidental guard away.

## Fix

A round is taken to have come no sooner than its look-ahead before it is due, and the date is read before `early` is called. It costs nothing. A source that states no `DrawnAt`, such as a script in a test, is taken at its word as before.

## Test

`TestADateThatIsSetBackAsARoundComesPostponesNoRoundOfWhenDue` fails in all four cases without the fix, and in 0.9.2. The property passed 24 runs of the case that had failed.
