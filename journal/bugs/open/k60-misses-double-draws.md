# A few missed polls doubled a voter's draws

Fixed, as far as the draws go. Cores that are too full still cost polls. Found in [the runs for capacity](../../capacity.md#the-trace), which could not say which rule it was.

## How it showed

After a start or a heal on a full host, voters drew 35 to 44 seats a second for the usual 20, and so kept the cores full for most of a minute.

We ran 230 voters on three cores, with the faults of `bench/capacity` and seed 7001. A build that was not committed logged each part of each node's demand once a second. The reach asked for 7 draws a second, and empty slots for under one. All the rest was the claim for missed rounds.

## Cause

A user's hand grows by its missed samples over its used ones, in the last tenure. Just after a start or a heal it has used hardly any. So three missed polls after two good ones passed for a reader that misses 60%, and claimed a seat for every pick. That is just when the cores are fullest, and results go stale before they are read.

The claim was then kept as a peak for 30 to 60 s, which is meant for users who ask in bursts. It so outlasted a short split, and a tenure's worth of it was owed at the heal.

## Fix

Misses are compared with at least a whole hand of samples. Their claim has a peak of its own, which ends when no user has missed a round for a tenure.

| Further draws, in the model | Before | Now |
|---|---|---|
| One round missed after two | 401 | 40 |
| Three | 1,311 | 202 |
| Eight | 2,910 | 516 |
| Eight after 200 | 229 | 168 |

The draws had bought nothing. In the third row 146 samples came too soon, and 139 do now. They are flagged, as before.

The 230 real voters meant to draw 31 to 36 seats a second through the minute after their start. With the first half of the fix that was 24 or 25, in one run. Nearly all still fell under 80 samples a second in both runs, whose cores were over 80% busy, and about as many polls were skipped. So this ends the loop, and does not raise the limit. The runs of 1,800 voters were not repeated. [A stolen core](../closed/k52-stolen-core.md) has its own file.

## Test

`TestMissedSampleCostsFewDrawsWheneverItComes`.

## Cost

A user who misses a large share of its rounds from the first on gets its full claim some seconds later.

## What failed

With no peak at all for misses, a user who keeps missing drew more: 74 challenges a second for 66. Each small rise of the rate is owed for a whole tenure at once.
