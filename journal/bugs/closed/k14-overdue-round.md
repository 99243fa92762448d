# A paused Go client yields a round that is long overdue

Fixed. Found by a second reader.

## How it showed

After a pause, a round that had been asked for singly came late, though its node had begun to refuse.

## Cause

Only a later round could overtake it, and a paced stream has none.

## Fix

A round that is a second overdue is replaced by a new one, or by the refusal that the node gives for that.

A tester of the clients found the same with a far daemon and a busy reader. The first fix left the new round its old `DueAt`; it is now due at once.

## Tests

`TestAClientThatIsPausedYieldsNoOverdueSingleRound`.

## Cost

One call after such a pause. If the wall clock is behind the daemon's, a round that lay in the socket still looks on time until its peers near their expiry.
