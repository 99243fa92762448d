# A person can confirm a floor under half of the network, unasked

Fixed. A lead from a tester of signed files, by reading.

## How it showed

Only in a test of the doubts, since a node needs an hour to have a quietest one. With 750 prefixes then and 1,300 now, a confirmation of the floor 600 passed.

## Cause

The doubt went by the quietest hour alone. Only the timer also demanded half of the present prefixes.

## Fix

The doubt demands that too.

## Tests

Two rows in the table of doubts, in `internal/node/policy/policy_test.go`.

## Cost

While visitors double the network, confirming the old floor needs `--force`.
