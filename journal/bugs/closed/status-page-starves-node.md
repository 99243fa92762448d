# Fetches of the status page take a voter's polls and votes

Fixed. Found by a tester of the limits.

## How it showed

Beside 32 connections that fetched the page back to back, a voter made 1.2 polls a second in place of 4, and gave 93% of its votes in time.

## Cause

Each fetch took a new census, for 16 to 50 ms of the daemon's one thread.

## Fix

The page and the metrics are each [made one at a time, in at most a fiftieth of the time](../../budgets.md#strangers-cpu). Beyond that the last is given again. Beside 2,363 fetches a second the voter has 4.0 polls a second, and gives all of its votes.

## Tests

`TestStrangersGetAFixedShareOfTheProcessorAndRecentReplies`.

## Cost

Under such a flood, a page or a scrape can be up to 5 s old. Taking the connections still costs what it did.
