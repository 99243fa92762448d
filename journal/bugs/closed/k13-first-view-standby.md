# A node that had just begun to serve returned peers on standby

Fixed. It was a known limit, for which five black-box checks had been loosened: see [k33-audit-checks](k33-audit-checks.md).

## How it showed

Six of 65 modelled nodes have been on standby for a minute, and the floor can spare them all. Older voters never return them. Eight newcomers gave them 1.1% of their first 10 s, and nothing after 30 s. Those peers are live and verified, but give no vote.

## Cause

A node passes a peer over only as far as its account of draws allows. An answered try enters that account at once, and a silent one 4 s later, which is as long as a whole proof takes. So a first view seated everyone.

## Fix

The proof's own draws say how many can be spared, if every try without an answer is taken for silent. So as a node begins, it makes spares of that many of its first view's peers on standby, and draws their slots again. That costs the start no time.

The eight newcomers now give them nothing. Among 2,000 modelled prefixes with a quarter to all of the honest ones on standby, attackers get 12.4 to 12.5% of the first 5 s, as they do later.

## What failed

Going by the account from the start [gave attackers up to 23.8%](../../gate-and-standby-read.md) of the first second.

## Cost

Where many are on standby, attackers get those 12.5% from the first round, and had about 10%. Where nearly a fifth are, a proof's bad luck can still seat a few.

## Tests

`TestANewcomerReturnsNoPeersThatHaveLongBeenOnStandby`, `TestFirstViewPassesOverAsManyAsTheFloorCanSpare` and `TestFirstRoundsAmongPeersOnStandbyAreFair`.
