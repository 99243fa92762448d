# A change to more signatures takes back a cure

Fixed, by removing such changes. Found by a tester of [signed files](../../files-at-once.md).

## How it showed

At a cut-off node the publishers added two keys, and raised `min-signatures` to 3. Elsewhere two of them, who both stayed, cured a loss. After the heal the old floor was back, and 0 of 13 served. The cure's node logged that, and the manual says to publish it again.

## Cause

A file counts beside the newest only with as many signatures as the keys in force demand.

## Fix

`min-signatures` [is fixed at launch](../../last-signature.md#more-signatures). `network rotate` has no flag for it, and `publish` completes no draft that raises it, even with `--force`. Nodes still follow such a change that was completed before.

## Tests

`TestAChangeOfKeysThatCanBeCompletedLeavesACureByKeysThatStay`.

## Cost

A network that wants more signatures for its settings must ship a new first file. A change of keys needs over half of the publishers in any case.

## Why nodes can't keep the cure

Two keys can sign the same bytes before the change or after it, and a node that gets the change first can't tell which. So any rule that keeps the cure lets two keys set a floor where three are demanded.

That power would not last for good: an origin of the old rotation loses to any of the new. But it would last until three keys have set each topic, and a change that did so at once would take back the cure again. Dropping the cure is the refusal, so it stays.

A second try at refuting this let a node keep a file that it had taken before the change, and refuse only later ones. The cured side would then go on serving. But publishers raise `min-signatures` when they fear that so many keys have leaked, and don't know which. A thief's low floor would outlast that change at every node that he had reached, and the timer could not end it. That trades a halt for unfair samples, so it was not built.
