# When a saved memory may be trusted

## Problem

Four rounds of review had each found a disk that gave an unfair first view, and each had added a rule about the saved *size*. One case was left: a size far too low, and half the honest hosts dead, gave up to 38% hostile.

A log of that start showed something else. The crawl had spent all 16 of its credits within 2 s. We had argued that only peers drawn at random can end a crawl, but it took the first that *answered*, and of 160 draws made at once
the first 16 are attackers. Their stale lists are charged at once, while an honest list earns nothing until its audit has passed, two round trips later. So speed did win, and the rules about size had only hidden it.

That predicted faults with disks that are not odd at all, and they were there. All figures are from the one-node model of `internal/core`, ten seeds a case, with honest round trips 0 to 1.5 s longer than the attackers'.
One view of 160 is noisy: a fair one reaches about 17% in so many runs.

| Disk | Worst first view before | After | Slowest start after |
|---|---|---|---|
| 40,000 prefixes, a quarter of the honest hosts still there, 2 hours old | 62% | 17% | 34 s |
| 20,000, half still there, an hour old | 38% | 19% | 26 s |
| 12,000, of which the disk knows the attackers and a quarter of the rest | 39% | 14% | 23 s |
| 5,000, with a size up to 16 times too low, in 96 variants (six seeds) | 100% | 16% | |

Newcomers did not show it, in 24 variants. Their leads keep the credit up until the crawl is nearly done.

## Options

| Option | Verdict |
|---|---|
| Offer the crawl its peers when they are seated, not when they answer | The charges still come two round trips before the gains. Not built. |
| Do not serve while an audit is open | Any liar holds every start for 7 s. Not built. |
| A jury that judges prefixes and places (`c9e0829`) | Fair in every case. But a disk leaves a place free in every prefix, so honest jurors found news in good disks. When 10,000 nodes restart at once, the 99th percentile went from 4.7 s to 8.6. |
| **A jury that judges prefixes, and two thirds of the disk's prefixes must answer** (`621f04a`) | As fair, and 4.8 s. Growth shows in the lists, and death in the draws. |

The jurors are the winners of the next 24 draws, marked before anyone is asked, and 16 must acquit. Attackers with a tenth force a second jury once in 3,000 times; with three tenths of a memory they acquit it about as seldom.
The second rule replaces the timed doubt about a low size, and is shorter.

**A verdict must be able to lapse.** A node with a broken IPv6 route is told for ever of prefixes that it can't reach. So after 8 s without live news the jury is dismissed, and such a restart takes 15 s.
A second reader then had hostile jurors convict at once, so that on a slow link the 8 s ran out before an honest list was proved: 8 starts in 40 were 30 to 43% hostile. No verdict is now given before 18 jurors are heard, and none in 320 was over 20%.

## After reset-reach

When a large loss is accepted, the memory is mostly dead, and draws clear only 40 prefixes a second. A restart in those minutes took 55 s to 7 minutes, and the stricter rule above would have made it worse.

| Option | Verdict |
|---|---|
| Ping every remembered host | 30,000 pings through a home router. Not built. |
| Forget all but the slot holders, and crawl (`8d67bb0`) | The restart took under 10 s. But the reset also lifts the guards of a newcomer, so 10 s of loss just after it gave views 80 to 95% hostile. |
| **Keep the memory, and save only the slot holders** (`7afc604`) | The running node is as before, and the restart takes under 10 s with 150 to 2,000 prefixes left of 5,000. |

At first any memory far over its usual size was saved so. That threw away good memories twice: at the first save on a very poor link, where the size is still 40% low, and after a reset that `min-prefixes` overrules. It now needs a shrink that was really accepted.

The audit found that a reset was saved with a size of 0, and not again for up to 2 minutes, so a crash stranded a node with dead seeds. It is saved with the estimate of that moment, and again when the node serves.

## Wrong guesses

- That the slowest restart of a blackout (19.5 s) was the product's. The simulator saved a step after the first round, where the library saves a step before, and a node killed in between had an empty disk.
- That a fifth of a view could be hostile only once in 10,000 times. A view counts as filled at four fifths, and the missing fifth is honest. One of 250 restarts among liars believed a false warning, and lost 10 s.
  A warning is now heeded only when the slowest replies are in.
