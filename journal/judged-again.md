# Overloaded runs, judged again

## Problem

Two suspicions came from starved hosts, whose records were gone or incomplete. The lab had found [samples up to 34.9 s old, and 121 unverified](late-rounds.md) (K50). The audit had [called 51 votes wrong](fault-check.md#before-the-last-fix) (K2). Both judges were then mended, but the runs were not repeated. These are of 9a9f63f6, and the 630 of 998dd859.

## Samples

The load is that of `bench/capacity samplers`, with `--trace`. Its 4,500 daemons were 141 to a core. Among few prefixes every peer is soon challenged again, which hides a stale sample. So in the last two runs attackers held 80% of the prefixes.

| Daemons; cores | Seed | Steady | Longest wait for a core | Samples | Oldest | Unverified |
|---|---|---|---|---|---|---|
| 190; 1 | 660502 | Slow | 2.3 s | 1,324,480 | 28.5 s | 0 |
| 250; 1 | 660501 | Halted | 4.4 s | 227,120 | 28.3 s | 0 |
| 630; 3 | 660505 | Halted | 4.0 s | 703,760 | 28.3 s | 0 |
| 130; 1 | 660503 | Its core was full only in bursts | 1.7 s | 1,858,020 | 28.5 s | 0 |
| 150; 1, twice stopped for 80 or 90% of 20 s | 660504 | Halted | 2.2 s | 257,680 | 28.2 s | 0 |

**Verified held in all five,** by the lab's judge and by the audit's checker, with the same figures. So did `no departed peer` and `identities`. Both judges read the lab's one trace. Calls took up to 8.7 s, and the Go client refused one as expired.

## Votes

| Trial, on one core | Daemons | Votes judged | Wrong | Expired on arrival: samples; votes |
|---|---|---|---|---|
| `sync`, beside `polls` | Niced | 90,240 | 0 | 334; 94 |
| `polls` | | 178,520 | 0 | 0; 0 |
| `ways`, alone | | 595,980 | 0 | 233; 19 |
| `sync`, beside `polls` | At idle priority | 14,760 | 0 | 0; 0 |
| `polls` | | 63,340 | 0 | 0; 0 |

**`votes are true` held in all five.** Each failed the checks of pace and of missing votes, as a starved run must.

## The peers that arrived expired

The recorder was late, as far as the record tells. In `sync`, one stream's rounds that were drawn from 264.2 to 266.6 s were all stamped at 275.9 s, as were another daemon's replies. A daemon draws a stream's next round only when it has written the last. The report showed no such stall, since [the recorder did not time them](bugs/closed/recorder-hides-its-stalls.md).

So the last two rows put the recorder first. It then stalled for 0.4 s at most, the daemons waited up to 3.2 s, and nothing arrived expired.

A dealt peer has 3.5 s left. A daemon that stands still for longer between its last look at the clock and its write sends one expired reply, and no check can prevent that. The record can't rule it out for the single calls among those cases. The Go client and `sample.py` refuse such a reply, and the manual tells other clients to.

## Also found

- [A restart failed](bugs/closed/stall-stops-a-restart.md) in the run of 250.
- [A false alarm](bugs/closed/judge-calls-new-query-replaced.md) of the audit.

## What is left

- No run had thousands of daemons, whose clients share one process. The old runs had 1,963 expired calls, and these one.
- The audit's `independent rounds` failed in three of the lab's records. Two had only 2 and 29 rounds to judge. In that of 190 daemons, rounds 19 apart shared 1.27 times what chance gives, for a limit of 1.25. That was not traced. The lab's own verdict on that run's independence held.
