# What a timer's key may do

## Problem

The timer's key lives on a machine that is online, and signs alone. It could set everything but the keys, so its thief could halt the network, or [have the map taken away](bugs/closed/status-installs-thiefs-file.md).

The hard part is that nodes keep only the newest file, which is nearly always the timer's. It repeats all that the publishers have set, and a node that missed their file can't tell a repetition from a lie.

## The rule

A node works out what would be in force after a timer's file, and compares that with what is. It takes the file only if the difference is the timer's job:

- a step of the floor for each day since the last confirmation, with the announced floor in proportion;
- a date that is neither in the future nor taken back;
- an announcement that has come due, or the cap that a file of 0.8 lacked.

Each step uses up a day, so a run of files gains nothing. The timer may be 36 hours ahead, since it runs at any hour and clocks differ. So a thief gets two steps at once, and then one a day.

Nodes keep the publishers' last files beside the timer's. One that refuses a timer's file asks the same peer for those, and tries again. That uses the request for merged files, so no packet changes.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Forbid only a change of the unit or the announcement | It ends the script's attack, and leaves the floor and the sizes. It needs the publishers' files all the same. |
| The timer's file quotes the publishers' | Any release could pass it on. But a file of 16 keys would not fit twice, and a thief would use the old form, which must still count while timers of 0.9.1 run. |
| Take every file, and let a timer's count only for a clamped floor | Nobody is ever stuck behind a refusal. But the thief's files would spread and use up the serials, the disk would have to mark which files an earlier release had believed, and the floor would change with the clock alone. |
| Bound the floor by the days since the publishers' last file | It needs no state. After a year it bounds nothing. |
| Judge the file, and not the outcome | A file may claim that its settings are older than the node's. Those then go unchecked, and still win over a first file, which has no say beside another. |
| **Judge the outcome, against the file in force** | Chosen. Kept files are not judged again, so every disk opens as it did. |

## Beside 0.9.1

One run of 14 daemons of 0.9.1, whose publishers had raised the floor, and whose timer had run since. A newcomer of this release served under the launch's file, and took no other in 25 s. Once one peer was upgraded, it had the timer's file in 3 s. A thief's floor of 500 then reached all 13 old nodes, and neither new one. `rotate --from` at a new one had all 15 serving after 11 s.

## Cost

- A node whose clock is over 36 hours behind takes none of the timer's files. It warns that most peers have another.
- Peers of 0.9.1 don't give the publishers' files. Among only such peers, a node that has missed one stays at its last file, and warns. One upgraded peer that has it is enough.
- What was once set with the timer's key, or only in an unsigned local file, reaches a newcomer only after a `network set` by the publishers. That also ends any other standstill of this kind, such as between two timers that pass an announced date on two sides of a split.
- The timer can't be run many times in a row to follow a growth. From the third step it says to try later.
- Nodes of 0.9.1 still believe the thief, and [a newcomer can be misled](bugs/open/timer-thief-misleads-newcomer.md).
