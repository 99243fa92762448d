# One size, which only a word lowers

It supersedes [the confirmed floor](confirmed-floor.md), the growing spans, the fading, the day-long sizes and the warnings.

## The problem

For two days after a confirmation a node went by its floor alone, and ignored its peers' warnings. A triage of the open bugs measured what that gives. The floor was confirmed for 900 prefixes, and the network then grew to 1,400, with attackers in a tenth:

| Three seeds each | 0.8.2 | Now |
|---|---|---|
| An old node, cut to 780 | 17.7 to 18.6% hostile | Refuses, and serves within 60 s of the heal |
| A newcomer, cut to 800 | 17.8 to 18.5% | Refuses |

That broke the first promise under default settings. Each earlier mend had added a guess at whether a size was a crowd or a growth: spans of half the time served, a half-life, a size that held for a day, a floor that moved by more than six steps for a person's word. No guess can be right, since both send the same packets.

Warnings had a fault of their own. They said only that a peer was short, so a young node with full reach refused on others' word. With two regions cut off from each other under a floor a tenth too low, 9 nodes of the third region stopped for minutes, and 32 starts took up to 291 s.

## The rule

A node requires four fifths of the largest size that it has seen hold for 50 s, or that over a third of its peers state. The timer lowers a size by 2% a day, and a person's `shrunk-at` sets it aside.

## What lowers a size

The timer must lower it, or a network that slowly shrinks halts, and every passing crowd takes some of the bearable loss for good. The triage's patch left the timer out. These ways were weighed by hand, and only the last was built:

| Way | Why not |
|---|---|
| The file states a ceiling for all sizes | The timer's node may have missed a growth, and would then take all of it off in one run |
| A size falls in step with the floor | After a crowd the floor does not move. And the timer lowers no floor under four fifths of the size, so neither would ever fall |
| Each node takes 2% off when it gets a confirmation | A node that was off misses its steps, and halts when it returns. A thief's hundred files can't be undone |
| 2% for each day between the dates | One run after a month's failure takes 45% |
| A count of confirmations in the file | It is the cleanest, but a new key, which the commands of 0.8.2 refuse to edit and its timer would not raise. And a thief's high count marks sizes that no honest one would reach |
| **One step for each file, and for each day at most, between the word under which a size was seen and the one in force** | Built. It needs no new key and no clock of the node's |

Its weak spot: files that confirm nothing count toward the steps, up to the days between two confirmations. That matters only at a node that was cut off or down throughout, and only once the floor has been found right again.

For a person's word, a date was weighed against `shrunk-at`, which is a serial. A date survives a restart of the serials, but a wrong one in the future would mark sizes for good, and 0.8.2's `network update` would have cured no new node. The serial costs one clause: a size that was seen under a `shrunk-at` over the serial in force is from an earlier series.

**No file erases a size.** A node keeps up to 32, each with its word, so the result does not depend on which files it missed, and an earlier `shrunk-at` brings the sizes back. A full list drops the size nearest to its neighbour. Dropping the oldest would let a thief flush it with 32 files, and merging the two oldest, as before, would halt a network that had shrunk by half. `network rotate --from` keeps the `shrunk-at` in force, since the trusted file is mostly the launch file, and would take back every honest loss.

A first version counted steps from no date for a network that had never confirmed. A test with the serial 1000 then lost its whole size at the first confirmation. Such a size now gets the day before that.

## What peers state

Each Answer has the peer's own size, never one that it was told. Every node listens, so there is no notion of a newcomer any more: an old node that was off during a growth needs it as much.

- **A size is believed from a third, and until under a fifth.** With one threshold, a node among just a third of informed peers would serve half of the time. A quarter for both would be 4.3 standard errors over attackers in a loss, which is too little for 50,000 nodes. A node that refuses [keeps its belief down to 15%](seeded-tests.md#a-stated-size-lapsed-by-chance).
- **A node that refuses believes a quarter.** A count of just a third shows less half of the time, so 2 newcomers of 100 served among so many, for up to 4 s, and so did one in the histories. Now none does. A false belief costs such a node only the seconds until its next count. In an eclipse it believes attackers under two thirds of the right floor, where that took half.
- **The third is of at least three quarters of the prefixes that the node requires.** Attackers answer first, and in a deep cut alone. A first version took the memory for that if it was smaller. An eclipsed newcomer then believed their 65,535, and took 21 s to serve after the heal, for 10. That is now so only under a floor of less than half the right one.
- **Answers count in the order of their draws,** so none gains by being held back.
- **A peer that lacks the latest `shrunk-at` states nothing.** The Challenge names ours, since an Answer has no room. Otherwise a halted node, which draws 10 a second, would need about half a minute to outvote its peers' old sizes, and peers that ignore publishers could hold it for ever.

Peers of 0.8.2 state no size, so their warning counts as one that can't be met, at a node that has none. The first try set Braced in every challenge, so as to hear only of peers that refuse. A newcomer among pressed peers of 0.8.2 then passed over standby peers as if nothing were lost, and drew 16.0%. It now waits while they warn at all. That costs time in a loss of over a fifth, at nodes with an empty disk, until two thirds have upgraded. New nodes still warn old ones.

## How a size is counted

A count of 5.5 s has a standard error of 3% if nine tenths of the memory answer, and 7% if two fifths do. The size is a maximum over all time, so luck makes it creep upward, and each point of that comes off the loss that every old node bears. But each point that is taken off for luck lets a node serve in a deeper cut.

The first rule took the least of nine counts, which creeps little. It was a wrong answer: it throws away eight counts, and learns nothing from a longer run. On the real core, 150 s after three fifths of 19,000 prefixes had left and a person had accepted that, 16 nodes had sizes of 88 to 102% of the truth. One of 88% serves down to 65%, where attackers have over 15% on average.

Now counts that agree are pooled, over any run of 50 s to 3 minutes, and 2.5 standard errors come off their mean. Counts that differ by more than chance still give their least, so a short visit counts for nothing. The same nodes have 95 to 101%.

Errors in percent, for normal counts where two fifths of the memory answer, with runs of up to 6 minutes:

| Estimator | After 135 s: lowest in 100; median; highest in 100 | Median after a day | The same where nine tenths answer |
|---|---|---|---|
| The least of nine | −13.6; −6.0; +0.6 | +3.1 | +1.2 |
| The mean, less 2 errors | −5.5; −1.7; +2.9 | +4.8 | +1.9 |
| **Less 2.5** | −6.2; −2.6; +1.8 | +4.0 | +1.3 |
| Less 3 | −7.3; −3.6; +0.6 | +2.3 | +0.9 |
| Less 4, plus 2% | −7.0; −3.3; +0.2 | +2.0 | +2.1 |

2.5 creeps as the old rule did in a healthy memory. No estimator does much better, since 135 s of draws have an error of 1.5% there.

**That was not enough.** We took the tail for a limit, and the next change to the random stream had the new test's own node serve at 70%, with a size 5.4% low. One number can't be both safe at once and free of a day's luck. But luck does lasting harm only in what is kept. So a node also goes by its latest 3 minutes of counts with only one error off, until newer counts replace them. It makes none while it is pressed or refuses, so that size stays through a cut. It is neither saved nor stated.

| 60 real cores, 150 s after three fifths of 10,000 prefixes left | Share of the true size | Serve at 70% |
|---|---|---|
| The size that is kept | 94.6 to 100.9% | Those under about 95.5% would |
| With the latest counts | 97.2 to 104.4% | None |

What is left: a node with 104% bears a loss of 20% and not 23, if that comes in those minutes. A restart in them leaves a node its kept size and its peers', whose upper third is about 2% low. More draws while a size is in doubt would narrow both ends, and were not built: they would come just after a loss, when routers are fullest.

A wrong guess was that liars can make a memory dead at will. Lists are audited, and under each of the tests' lies, and lists of baits and ghosts in three mixtures, 98% or more of the memory answered after 150 s. It takes a true loss.

Pooling brought a fault of its own. A node that came back from five days in a cut pooled its old counts with one new one, and so undid the timer's steps. Each count now has its word, as a size has. To lower them at each new file failed, since hourly files then each took no step.

## Results

`TestNoHistoryMakesANodeUnfairOrHaltsItBeyondOneWord` runs nine real gates through 20 turns of events: growth, crowds, losses, cuts, restarts, lost disks, attackers who hide or lie, the timer and a person's word. It judges by the true sizes. A node must refuse under 70% of what it or a third of its peers have seen, and serve from 78% of the peak, from 60 s after each event.

It held on the fresh seeds 200 to 259, in which nodes had to refuse 4,827 times for their own size and 919 times for their peers', and to serve 9,125 times. A person's word ended 1,093 refusals. `TestANetworkThatShrinksAtTheTimersPaceNeedsNoPerson` uses the same model. Its timer was then a short copy, and is now the real step.

The model took three tries:

- At first each memory held the whole network's ghosts, even those of a crowd beyond a cut, so that only two draws in five were answered. Three seeds of 60 then failed. In two a size of 150 s was 6 to 8% too low, and a node served at 69 to 70% of the true one. In one a start at 79% took over a minute. The model's memories were made less dead, which hid [a real fault](#how-a-size-is-counted). They are as dead again now.
- It then passed even if a restart forgot every size, since peers made up for that. Now all nodes restart together.
- Its four usual seeds now fail if peers are ignored, a confirmed floor counts alone, the timer takes no step, a tenth is believed, a person's word is ignored, or a restart forgets. Steps by days alone, and one threshold for believing, pass it. Other tests fail on those.

With its dead memories back, the view's real paces and the real timer, it ran on 100 fresh seeds for each rule:

| Rule | Seeds | An unfair node | A start that takes over a minute |
|---|---|---|---|
| The least of nine | 1000 to 1099 | 0, but 2 of seeds 0 to 59 at the model's earlier paces | 2 |
| Pooled counts | 1000 to 1099 | 1, among just a third of informed peers | 3 |
| With the latest counts, and a quarter | 2000 to 2099 | 0 | 2 |
| As it is now, with a belief that lasts longer while a node refuses | 3000 to 3099 | 0 | 6, and 2 held by a lie |

So the model seldom shows a low size, which takes a cut to just 70%. The tests of `held_test.go` and on the real core do. The late starts are all within three points of the floor, with under 60% of the memory answering. That is [a slow proof](bugs/open/slow-proof-in-a-loss.md), which the real core has too, so the model's judge stays as it is and **fails on 2 to 8 seeds of 100**. In the two that a lie held, the network had doubled during a cut, and attackers had a fifth of the node's reach. The judge demands service there, but it would be unfair.

The parts were also tried together on daemons, and each step ended with all serving:

| Case | Result |
|---|---|
| The timer's real command on 11 days, while 26 nodes shrank to 15. Its dates were set back in the build, and the census's hour was 30 s | Each run confirmed, the floor went from 20 to 12, and no node was seen to refuse. A node that was off throughout served in 12 s |
| A growth from 16 to 30, an announced family, and a loss of 12 before its date | Halted before and after the date. `network update` cured it in 14 s, and so a second loss. Old disks and a newcomer served in 11 s, and one with the launch file said what to install |
| No publishers: two losses, each cured by a shipped file with `shrunk-at` | 8 to 10 s, by a reload or a restart, at the first node that had it and with the oldest disk too |
| The same after an announced date | A file that kept the announcement cured nothing, since `next-min-prefixes` was the floor. The runbook now says to put the new values in place, which cured it in 8 s |

On real daemons, 21 of 0.8.2 ran for 80 s, and 12 were upgraded and kept their size. 14 more came, and 16 were stopped. The new ones refused within 6 s, and so did a new newcomer, while the old ones served on at 54%. One `network set` had all serve in 13 s, taking its `shrunk-at` back stopped them in 7 s, and 0.8.2's own `network update` cured them in 15 s. The audit's trials `erode`, `shrink`, `signed` and `cures` held every check.

| Simulated, one run each | Result |
|---|---|
| `regions-apart`, 600 nodes, seeds 882006 and 882011, which broke Steady and Recovers | Every promise held. No refusal outside the fault, and the slowest start took 39 and 35 s |
| Twice the prefixes for 4 minutes, and then one file (200 nodes, seed 7201) | Halted when the crowd left. All served within 21 s of the file |
| A tenfold crowd for 12 minutes, and 13 beside 30 for 75 minutes (seed 7202) | Both halt for good when the crowd leaves, where 0.8.2 served on |
| The daily swing of 70 to 100, squeezed into 100 minutes (seed 7202) | Halts in the evening |
| A newcomer among 1,000 that is told the size under half the floor, and one with the right floor (ten seeds) | 10.5 and 10.3 s to serve |

## What it costs

- A network halts a quarter under its peak, even in a daily swing, and whoever can add a third for 50 s can halt it. `min-reach = 0.01` goes by the floor alone, and gives up the promise under an outgrown floor.
- In a long cut, churn replaces the nodes that know the size. Under a stale floor, newcomers serve after about half an hour.
- A hand-written file that only lowers and confirms its floor no longer ends a halt. It needs `shrunk-at`, which `network update` and `network set` write.
- Memory format 8, which 0.8.2 ignores after a downgrade.

## Found on the way

A fresh start kept the last 128 winners, and a halted node has few new ones. So it put up to 50 of the very dead back that it was to shed. After a crowd had left capped providers, 3 of 60 modelled nodes refused for over a minute before this change, and 4 with it. It now keeps only the winners since the halt, and none of the 60 is late.
