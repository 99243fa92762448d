# Judging a file by what it will do

## Problem

Five steps of the runbook exited 0 and halted every node, some of them weeks later. `publish` had checked the values that a person gave, and not what would be in force.

## The rule

`policy.Judge` is the one judge. It reads the file as it stands now and on its date, and asks `policy.Decide` whether the publisher's own node would be barred. It does not ask who chose a value.

Three of the five were better ended in the node, so that there is nothing to judge: [a cap never bars](bugs/closed/cure-bars-nodes-without-cap.md), [a late node is found in both families](bugs/closed/late-volunteers-halt-the-rest.md), and [a node without peers still gets files](bugs/closed/family-change-strands-nodes.md). A doubt would have blocked the cure of a loss in the first, and can't see who is late in the second.

## The announced floor

It must follow the network until its date, and [not a floor that is only being corrected](bugs/closed/growth-overshoots-next-floor.md). Only the last option was built.

| Option | Verdict |
|---|---|
| Only judge the derived value | The node's count bounds few units. After a first map or in another family, it knows nothing. |
| Keep it between its old value and the floor | Right for a newer map. After a loss in an outgrown network it stays too high. |
| Announce only beside a right floor | No new field. But a network that must choose a family can't have one, and a floor of 70% still ends 14% off. It is kept for hand-written files. |
| **State the floor that was right at the announcement** | Chosen. It is `basis` in the kept line, which 0.9.1 ignores. A person's floor moves the announced one in proportion to it. The timer moves it by a step a day, as it does the floor. |

## When a node has changed its unit

A node never went back once a size had held in the announced unit. But one that had missed a change, and installed the announcement of its return, had such sizes from before. It changed at once, and refused if that was called off. A size now counts so only from the local file's date on. Before that, a thief of the publishers' keys can take a node back to the unit that its operator installed for that time.

An announcement of only a floor also counted at once, at every node whose local file had any announcement. It now waits for its date.

## The model

`TestNoCommandOfTheManualThatSucceedsStopsANode` runs 40 random steps for each seed: growth, loss, `update`, the timer, announcements with late volunteers, new dates, calling off, slips, `rotate` and new first files. Its nodes have the real decision, chain and sizes, and only their counts are modelled. It makes files as the commands do, but does not run them. No accepted file, and no date, may stop a node that served, but a late one. `update` may never be refused, and must end every halt.

It passes on 600 seeds. With one fix taken out, so many of its usual 24 fail:

| Fix | Seeds |
|---|---|
| The basis | 3 |
| Settling the sizes at new keys | 8 |
| Asking whether the own node is barred | 0, since older doubts cover the model's slips. It has a test of its own |

It has no packets, so late and stranded nodes are tested in the core's model.

## Leads that were left

- A node that installs a merger's text can go back for some seconds, between fetching the newest file and those beside it.
- An older local file can cost a node its newest files, until its peers give them again.
- A draft of `network set` must be made again if the timer runs before it is published. A repeated `network set min-prefixes` finds the floor equal, and so accepts a loss.
- A refused `rotate` still records its pledge, and leaves its `proposal.key`.
- The warning that a publication was overruled is lost in a restart.
- A node of 0.8.2 that was off during a slow decline takes none of the steps that it missed, and an upgrade can lower an outgrown network's cap. Both were only read.
- Three old disks once opened a prefix short. The audit then compared a node's last status with its next, and now counts the disk itself. It has not recurred, and reading found no way to lose one.
