# A user is stated, and a miss is only counted

This is about everything above the core. It supersedes the callers in [api-callers.md](api-callers.md), and all of [unseen-rounds.md](unseen-rounds.md).

## Problem

A verified peer is dealt about four times, so the node must know who has had it, and how many rounds that caller has used since. At dc743fb 1,044 lines inferred both. The daemon went by connections, processes, their parents and their groups. The library guessed which schedule replaced which, and copied histories when it had guessed wrong. Readers named each round that they dropped, so that its peers could be dealt again.

Each rule had come from a bug, and five were still open. *Met* is the peers in 20 rounds in a row, as a share of independent draws, among 1,000 nodes. The promise is 0.98.

| Bug | At dc743fb | Now |
|---|---|---|
| [Two unnamed pollers](bugs/closed/k9-unnamed-pollers.md), and [two scripts outside a container](bugs/closed/container-callers-are-one.md) | Met 0.77 to 0.84 | 0.997 to 1.000 |
| [Half of the polls given up](bugs/closed/given-up-polls-count.md) | Met 0.85 | 1.001 |
| [`WhenDue`, with a stall at every eighth round](bugs/closed/whendue-slow-reader.md) | 3.7% more shared than by chance | 0.2% |
| [`EachVote` behind the Go client, with stalls](bugs/closed/each-vote-client-repeats.md) | Met 0.979 | 0.990 to 1.008 |

The first three could not be mended within 20 draws a second. Once draws follow demand, a doubt can be paid for with draws, and needs no guess.

## Who may have a seat again

These are from a model with 11,000 prefixes. Draws a second are in brackets.

| Caller | Random from 21 s of draws | Any draw rests 5 s | Reuse only within a stream |
|---|---|---|---|
| One stream | 0.91 (80) | 1.00 (19) | 1.00 (20) |
| Calls, half given up | 0.91 (80) | 0.82 (19) | 1.00 (80) |
| Slow calls beside a stream | 0.93 (80) | 0.87 (24) | 1.00 (40) |

Dealing every draw once needs no users at all. But at 80 draws a second a sample cost a real daemon 94 µs, not 43, and it sent 32 KB a second, not 9.4. Reuse only within a stream would charge that to every loop over `Sample` or `Poll`, which is how most consensus engines ask.

So a seat is reused for any user that is *stated*: a stream, a schedule, or the calls of one method by a `Client`, a `Node` or a name. Anyone else gets unused seats. A mistake now errs toward cost: a name that the daemon has forgotten, or a script that gives none, is still independent.

The commands have no name unless they are given one. With the Go client's random name, each run would be a new user.

**A name is believed from its second call.** The first form (c5731559) made a user of every name at once, on the guess that this could only cost draws. But a client that made up 4,400 names a second filled the core's table of users, each of whom has an equal claim. A steady caller beside it met 0.80, on a machine that was also overloaded. Since 32d6c6e6 a name's first call is dealt as one without a name, and that caller meets 1.00.

**A stream takes over the user of its client's last stream that has ended.** That is the one thing kept of the hands. It is only for cost, and a wrong heir repeats nothing within its stream. A program that opens a stream for each round needs 20 draws a second with it, and 160 without.

## Misses

A round that is known to be lost is reported as a number, and prolongs all of its user's rests alike. No seat comes sooner for it, so a peer [gains nothing by being late](bugs/closed/late-peers-dealt-again.md). To report one too many costs only draws, so every doubtful case is reported: a call that fails on its way, or a round that was asked for when a stream ended.

A paced pipe keeps its frames of 32 bytes for each round, whose content is no longer read. So clients and daemons of the two releases work together.

A poll is a miss if its caller gets no outcome. How many votes were in by then plays no part.

## WhenDue

The first guess was that counting would be enough here too. But `WhenDue` holds up to 12 rounds, which were dealt before the miss was known. These ran on the real node in virtual time, among 1,000 peers.

| Reader: look-ahead, stall | Only counting (c5731559, with the view of 73dbb2b6) | Wary (7ac68cf9) | Its draws a second |
|---|---|---|---|
| 1 s, 2 s at every tenth round | 0.987 | 1.001 | 42 |
| 2 s, 2 s at every tenth | **0.976 to 0.977** | 0.994 to 1.000 | 50 |
| 3 s, 2 s at every 20th | 0.984 to 0.990 | 1.002 | 44 |
| 3 s, 1.1 s at every 250th | | 0.993 | 42 |

A range also covers 750 peers. Two exact rules were not built:

- Drop all that is held at each miss. Every short stall would cost a look-ahead, which had taken a stalling reader from 2.9 rounds a second to 2.0 when it was tried in a milder form.
- Never count a held round as rest. By arithmetic every reader that looks 1.5 s ahead would need 27 draws a second, not 20, and the libp2p adapter would dial as many more.

`due_misses.go` applies the second only for a minute after a miss, by reporting more misses than there are, so the core knows nothing of it. For the first stall in a minute the old rule stays: held rounds are used if at most three were missed, and now say `TooSoon`. The last row is the worst case for that. The reader that takes 600 ms a round gets 1.66 rounds a second, where dc743fb gave it 0.71.

    go test ./test/node ./test/independence -v -run 'OfWhenDue|Anonymous|GivesUpHalf'

## What is left

- A caller with a name that drops rounds and does not say so meets too few peers: 0.89 in the model, at 20 rounds a second with half dropped. A stream over gRPC can report misses only as it opens.
- Two callers without a name that start together, at four rounds a second each, outrun the draws for 6.5 s. Their first 20 rounds meet 0.80, and say `TooSoon`. dc743fb did better where it told them apart. One such caller meets 0.99 from its first round, and so do three with names, since each borrows seats that it has not met.
- A node whose replies come late holds back its extra draws. With four networks of 1,000 nodes on four cores, two scripts without a name met 0.86 to 0.89 in their first 30 s, probably for that reason. With one or two networks they met 0.98 to 0.99.
- Callers that share a name, or a `Node`'s own methods, are one user.

## A second reading

A checker outside the project asked 21 real daemons among 1,000 nodes, each in one way, for 70 s. Luck moves a single run of 20 rounds by 0.02.

| Caller | Met before | Since e361cc50 |
|---|---|---|
| A stream without a name, reopened for each round | **0.47** in the first 20 s, then **0.65**. dc743fb gave 1.00 | 1.00 |
| A burst of 20 rounds by `curl` with a name | **0.92** | 0.98, and none too soon |
| One script without a name, from its first round | 0.99 | 1.00 |
| Two such scripts | 0.83 at first, and too soon for 55 s | 0.80 at first, too soon for 8 s, then 0.99 |
| The Go client, a stream, gRPC and polls with a quorum, at 20 a second | 1.00 after 20 s | 1.00 from the start |
| A stream, `WhenDue`, a schedule and gRPC together, 20 a second each | Too soon for 46 s | For 13 s, then 1.00 |
| A steady caller beside 100 new names a second, which each call twice | 1.00, all too soon | The same |
| The new Go client at a daemon of dc743fb, four a second | 0.99 | 0.99 |

The first two had one cause. A new user knew nothing of the last one's rounds, and a name's first call reserved 80 seats that its second could not use. Now the view deals every user's first round as an unstated one, and hands its seats over at the second. The server's own rule for a name's first call is gone, and its tests are as they were before it. The first form kept the reserved share until the next step, so four users that began together met 0.74 (mended in 3944c0a4).

No 20 rounds without `TooSoon` met under 0.93, and dc743fb's worst were alike. But rounds over 20 apart can be much alike after a jump without it: 22 of 1,399 rounds of 40 were. A burst of rounds of 40 after idleness meets 0.59, and says so.

The deleted tests of guessing by process have no mechanism left. The server's tests of misses check only counts, which is all that it passes on; the library's check what the counts do.
