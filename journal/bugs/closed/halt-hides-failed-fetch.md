# The chain's log of a halt names no failed fetch

Fixed. It was a lead of a tester of the connectors.

## How it showed

Beside a closed TCP port, the log blamed a signer that was not heard.

## Cause

Failed fetches were logged only with `-v`.

## Fix

The line for a halt names the last one of its minute.

## Tests

`TestTheLogOfAHaltNamesAFetchThatHasFailed`.

## Cost

That may be a liar's, and have nothing to do with the halt.
