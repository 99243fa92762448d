# The libp2p poller returns a paused poll's quickest votes

Fixed. Found by a tester of the clients.

## How it showed

After a pause of 35 s, `Poller.Poll` returned 11 of 12 votes without an error. They were 35 s old, and their peers had expired.

## Cause

Each vote was checked as it came, and nothing after the wait for the last. The node's own polls had been mended, and the adapter had not.

## Fix

A poll that ends over a second after its wait gives `ErrExpired` for every vote, by the monotonic clock or by the date, which alone counts a sleep. A peer that has expired before the poll is not asked.

A peer that expires during the poll keeps its vote. That came from its key at its verified address a moment ago, and an attacker who made the poll last could else void honest votes.

## Test

`TestAPollThatHasStoodStillGivesNoVotes`.
