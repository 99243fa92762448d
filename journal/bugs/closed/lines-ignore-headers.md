# Streams in plain JSON ignore the deadline, and refuse gzip

Fixed. Found by a tester who tried the bugs of other projects.

## How it showed

`StreamVotes` with a deadline of 0.3 s ran for 3 s.

## Cause

Those requests bypass Connect's handler, which reads both headers.

## Fix

`inLines` reads them too.

## Tests

`TestStreamsInLinesHeedTheHeadersThatPollDoes`.

## Cost

None.
