# The census says what it may not see

## The problem

A count from draws errs downwards, and that is the unsafe side for a floor. Hosts that have left hide live prefixes for many minutes: they fill a prefix's four places, or take a part of their provider's cap. Five open bugs were of that kind, and each earlier fix had tried to shed the dead sooner. Two of those fixes gave attackers a lever, and were reverted.

A confirmed floor now also lowers the size that nodes go by, so low advice costs more than it did.

The figures are from one real core and census in a modelled network, with a census every 5 s (`crowds_census_test.go`). This is the lowest floor that a serving node advised in the minutes after a crowd had left:

| Case | Right floor | 0.8.2 | Now |
|---|---|---|---|
| [All providers capped](bugs/closed/census-still-spirals.md) | 800 | 551 | 800 |
| [A silent provider](bugs/closed/silent-provider-delays-capped-crowd.md) | 784 | 644 | 800 |
| [Liars](bugs/closed/liars-spare-the-dead.md) | 800 | 723 | 800 |
| [A small crowd](bugs/open/left-crowd-keeps-the-caps.md) | 8,000 | 7,424 | 8,000 |
| [A second wave](bugs/open/second-wave-stays-hidden.md) | 8,000 | 7,628 | 8,000 |

The intervals were wrong too: 250 of 264 ended under the truth where all were capped, 221 of 252 with liars, and 222 of 252 after the small crowd.

## The rules

1. **A node that serves suggests less than it requires only once its count has been so low for an hour.** It is what the node requires, and not the floor, since a confirmation under an outgrown floor would lower that too. The time before its start counts as a time of full size. The timer lowers nothing in a node's first hour.
2. **The count states what may be hidden,** and its interval and its advice allow for that. Hidden is the weight of the silent draws in capped providers that still answer. At a serving node that has seen a crowd leave, it is anything up to the hour's highest count. It is never more than that, so steady churn or steady liars cast no lasting doubt.
3. **A node that has refused for 20 s advises at once,** since it has set its dead aside by then. If four fifths of the live and hidden prefixes would be over 90% of the live, it says that it is unsure. In a comparison one such node is enough.
4. The cap is a number in the file, so the search for a floor under its own cap went: 124 lines.

What each gains by itself, on three seeds:

| Change | Gain |
|---|---|
| The fixed cap, with the search gone | Not measured by itself. The search had advised 44 for 800 on daemons |
| The hour | All of the table above |
| The hidden prefixes | No interval of a serving node ended under the truth, of 1,319. On 12 seeds, at least two runs had one that did, by under 2%. Halted nodes' advice that was over 5% low fell from 87 of about 8,400 readings to none; the lowest is 0.958 of the right floor, as low as chance gives without any crowd |

An hour is enough. In runs of 130 minutes, the small crowd's count was 3% low after 10 minutes and under 0.5% after 40. The other four were right after 20, though the liars never stopped.

Twelve daemons agree, among stand-ins. 3,000 prefixes left 10 or 50 capped providers. Counts fell to 835 and 584 of 1,005, none of 600 intervals ended under the truth, and no census advised under 800. In a loss of 400 more, 5 of 480 intervals did, and the lowest advice was 563, for 564.

## What lost

| Option | Why not |
|---|---|
| Wait until every prefix has been drawn | The hidden hosts are not in the memory |
| Only the hour, as in the first patch | It left the intervals wrong, a halted node's advice up to 6% low, and the advice under an outgrown floor unguarded |
| Wait only where something can be hidden | Not built. Any real network has crowded prefixes, so only rehearsals would gain, and they would then teach the wrong thing |
| Widen every serving node's interval to the hour's highest | Not built. A small network with churn would never be counted exactly |
| Estimate a capped provider from its known prefixes and the share that answers | Not built. Draws favour proven prefixes, and liars choose what is known |
| In a halt, advise 90% of the count however much is hidden | Not built. That can be a low floor |

A first model of the halt was misleading. It cut only the one node off, so honest lists went on naming the lost, failed their audits, and left it 5 to 20% short for minutes after a fresh start. In a real loss lists name only the living. Such a node is still too low by itself, but a comparison calls it a split.

## Exact counts

At 5% loss a census said "78 ± 0" for 79, since one draw had failed. A prefix that has answered and then missed is now hidden, and so in the interval, until it has missed three draws in a row, or gossip has not brought it back for 30 s. Ghosts never answered, so they cast no doubt.

The property test found two more ways to a false ± 0. An estimate from a few draws that were all answered had an error that rounded to zero. And eight draws for each of 300 prefixes overlook one in a tenth of all counts. Both now say ± 1.

Daemons showed a third: "30 ± 0" for 29, at 4 of 40 censuses in the 2 minutes after a loss. The likely cause is a dead prefix that the memory had dropped, so that no draw tried it again. A counted prefix that the memory lacks is now in the interval too, and the next run had none.

## A lossy link

A tester gave halted daemons inbound loss. At 40% they counted 672 ± 18 of 700, and advised 538 for 560. At 65% they counted 716 ± 12 of 1,000, and advised 573 for 800.

A prefix was live at every draw before its last answer, so the misses among those draws show how often a live one seems silent. That share is now hidden too, at the top of its interval: without that margin a modelled network of 12,000 still got advice 6% low. The daemons then advised 563 to 575 in the first case, and nothing under 800 in the second. At such a loss the interval can still end 3% short, since a node also forgets live prefixes.

## A false split

For a few seconds of a plain loss, 7 of 204 comparisons said `split`: one node had noticed the loss, and another still counted the dead. Adding the second one's error to the margin left 3 of 40 in a model. So a count that is not firm now shows no split. In an even split of a large network the verdict is `unsure` for up to 3 minutes, which also means "wait".

## Cost

After a true loss that halts nobody, the advice comes an hour late, also at nodes that serve under their floor. `network set` does not wait.

Attackers who fill capped providers and mostly keep silent can make a halted node unsure, for at most an hour.

The node still counts too few while the dead hide the living, and samples those less. Only the census's statements are mended.
