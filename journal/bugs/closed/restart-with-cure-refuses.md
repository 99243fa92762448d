# A cure that is installed with a restart leaves the node refusing

Fixed; no release had it. Found by a tester of the operator's tools.

## How it showed

A network without publishers had halted, and 8 of its 18 daemons got a file with a lower floor and `shrunk-at`. The four that reloaded served. The four that restarted still refused after 150 s, warned by the peers that lacked the file, and a reload then did nothing.

## Cause

[Word of a loss leaves a newcomer new](old-word-mutes-warning.md), unless its own operator gives it. Only a reload counted as that, and a node that restarts is always new.

## Fix

At a start, the word is the operator's if the local file is in force, and its `shrunk-at` is higher than that of a memory with hosts. It then lasts as a reset does: not through a day off, and for half an hour after the warnings have ended.

## Test

`TestAnInstalledCureMeansTheSameAfterARestartAsAfterAReload`. It also has three nodes that must go on heeding warnings: a newcomer, one whose new file has the old word, and one that was off for 30 hours.

## Cost

An operator who installs an old word late, and restarts in a split, now mutes the warnings as a reload would. A node that has never served, or was off for over a day, can't tell the word from an old one. It waits until most peers have the cure, or for `reset-reach`.
