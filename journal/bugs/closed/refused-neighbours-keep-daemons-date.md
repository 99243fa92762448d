# The Go client gives refused neighbours the daemon's dates

Fixed. Found by a tester who checked a record against the promises.

## How it showed

With a daemon whose date was an hour ahead, dead neighbours that came with a refusal seemed valid for 3,620 s.

## Cause

The function that replaces the daemon's dates also judges ages, and was skipped for a refusal. The client's own refusal copied the peers before it.

## Fix

Every report is dated first. The TypeScript client dates peers as it decodes them, and did not have the fault.

A second tester saw the node itself do much the same. After a freeze had voided its proofs, it gave the refused neighbours their old ages. They are now said to have expired.

## Tests

`TestTheNeighboursOfARefusalAreDatedByTheClientsClock` and `TestTheNeighboursOfARefusalAfterAFreezeAreSaidToHaveExpired`.
