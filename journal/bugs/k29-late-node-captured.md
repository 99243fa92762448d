# A thief of replaced keys captures a node that missed the change

Open. Known from the design of signed files.

## How it showed

A node that has not taken a change of publishers takes the thief's file, and then refuses the honest one.

## Cause

To that node the stolen keys are the keys in force.

## What was tried

By reasoning only. Both files are validly signed by the only keys that it knows. It could side with the most prefixes, but then attackers who cut a node off would choose its publishers, and could undo a change that it has taken. Such a node does warn that most peers have another file, and a new local file cures it.

## Test

`TestAThiefOfAReplacedKeyCapturesANodeThatMissedTheChange`.
