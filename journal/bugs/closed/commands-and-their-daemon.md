# A slow key fails a command, and an old daemon drops an announcement

Fixed. Found by a tester of the operator's tools.

## How it showed

- With a key that took 6 s to unlock, or a slow disk, a `network` command failed, and blamed the daemon.
- The timer ran against a daemon of 0.8.2 while two files were merged. Its file had no announcement, which so ended at every node.

## Cause

One timeout of 5 s covered the whole command. And 0.8.2 leaves the keys that it does not know out of a merger's text.

## Fix

Each call has its own timeout. The commands refuse a merger from a daemon before 0.9. Nodes would now refuse that timer's file too.

## Tests

`TestAKeyThatIsSlowToUnlockUsesUpNoneOfTheDaemonsTime` and `TestNoCommandBuildsOnAMergerOfARelease08`.

## Cost

Such a daemon must be upgraded before its timer goes on.
