# Two rules for crowds that leave

This settles numbers 3, 8, 17, 20 and 21 of [what-can-go.md](what-can-go.md).

## Problem

The dead can hide the living: they fill a prefix's places, or take a part of a provider's cap. Five mechanisms watched for that, with two trends, a table of providers, two kinds of renewal and two readings. Three open bugs were flaws of one of them.

## The rules

1. **A node renews its memory while a twentieth of its draws find a full prefix silent,** once in 2 minutes.
2. **A node that is halted starts afresh** if a twentieth of its draws are silent in capped providers, or at once if two fifths of its answers come from a host that it did not ask first.

Each goes by a plain average of the latest draws. Nothing is compared with what was usual.

| | Outcome | What it costs |
|---|---|---|
| 3, deserted providers | Gone | After a crowd has left capped providers, the living count for 83 to 95% for minutes, at a node that serves. They were back at 97% in 1.5 to 4 minutes, and now take up to 45. Attackers stay within the floor's bound. Two open bugs merged into [this one](bugs/open/left-crowd-keeps-the-caps.md) |
| 8, what a newcomer has yet to hear of | Gone, with nothing in its place | None: a newcomer now [reads until lists have no news](reading-twice.md), and knows 99.8% under a floor of two fifths |
| 20, the signs | Rule 1 | A crowd that empties under a twentieth of the prefixes goes unseen, where 3% showed. A renewal makes no first reading at once |
| 21, bounds on hidden prefixes | Kept | See below |
| 17, marks | Kept | Not run. Both [earlier runs without marks](great-crowds.md) starved a node, and a run that could show the opposite takes 10,000 nodes on several seeds |

We did not renew "when the count is a tenth under the usual size". That size is never lowered, so after any true loss every node would read 190 lists every 2 minutes for ever.

## The census

Without number 3, 10 of 81 intervals ended under the truth while a crowd left beside a silent provider. The census counted silent draws only in capped providers that had just answered, and a provider that is nearly all dead seldom has. Counting those of every capped provider (367b505c) mended that, and **left halted nodes without advice,** since a provider that is really lost then seemed to hide as much. We had not run the census's own tests again, and CI found it. Now a node that serves doubts all that is missing once such draws are over 2%.

The three bounds stay, by argument. "The hour's highest less the count, until the node has started afresh" is unsafe on a lossy link: a fresh start cures no loss, and [such a node advised 538 for 560](hidden-prefixes.md#a-lossy-link) without `silentByLoss`. A plain halt makes no fresh start, so its advice would wait an hour. And without `justSilent` no small network with churn is counted exactly.

## What failed

Averaging the detours over 128 draws, as the silences are, made a node refuse for 20.75 s after a crowd had left its own prefixes. Over 32 answers it is 11.75 s.
