# A key that links to a late volume is replaced in silence

Fixed. Found by a tester who tried other projects' public reports.

## How it showed

`key` and `key.copy` were links into a volume. One start came before it was mounted. The node made a new key, renamed it over both links, and kept the new identity.

## Cause

Opening such a link fails with "no such file", which the store took for absence. It did so for the memory and the network's files too, and the commands for a key's record of changes, which they would then have replaced.

## Fix

`store.OpenFile` tells a link without a target from an absent file, for all of those. The start then fails, and says why. If one copy of the key can be read, the node uses it and leaves the link alone.

`check` now judges the key as a start does. It also passed a restored key that the service could not read, since it forgave every unreadable key. It does so only in another user's directory now.

## Tests

`TestALinkToAVolumeThatIsLateIsNeverTakenForAbsentNorReplaced`, `TestAKeysRecordOnAVolumeThatIsNotThereIsNotTakenForEmpty` and `TestCheckRefusesAKeyThatTheOwnerOfTheStateCannotRead`.

## Cost

A link that was laid for a key that is yet to be made stops the first start. Before, it was replaced by a file.
