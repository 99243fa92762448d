# A loop over WhenDue that was started again met the same peers too often

Fixed. Found by a tester who checked a record of clients' rounds. It broke the promise that a new stream carries on from the one that it replaces.

## How it showed

Among 200 daemons, a Go client looped over `WhenDue` with a look-ahead of 1.5 or 3 s, and started again after every 5, 10 or 20 rounds. Twenty rounds in a row met 0.85 to 0.97 as many peers as independent draws. An embedded node among 1,000 met 0.70 to 0.90.

## Cause

The 6 to 12 rounds that were held when the loop ended counted as dealt. `WhenDue` did not list them, and a stream took rounds back only before its own next deal.

## Fix

`WhenDue` lists all that it holds, and only then ends its stream, which takes them back as it ends. The Go client sends the list in a last frame before it hangs up, with any round of a bunch that it was still holding. A spare byte tells the daemon to draw nothing for that frame.

Every round that is held is given back, whoever is in it and however its peers behave. So peers that hasten or delay the end of a loop gain nothing.

The same loops now meet 0.998 to 1.003 among the daemons, and 1.00 when embedded.

## Tests

`TestALoopOverWhenDueThatIsStartedAgainCarriesOnFromTheLastRoundSeen` and `TestRoundsThatWhenDueHoldsAtItsEndAreGivenBackToTheDaemonsNode` end the loop by `break` and by its context. Each case fails without the fix.

## Cost

One more write at the end of a stream, which may wait a second for a daemon whose socket is full. The context that `WhenDue` gives its source has no deadline, and is cancelled instead.

A round that is still in the socket when its reader leaves counts as dealt. So do all that were held, with a daemon of an earlier release, or for a reader that keeps rounds by itself.
