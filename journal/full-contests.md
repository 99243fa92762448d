# Filling a great crowd's contests, and taking turns at its draws

This follows [great-crowds.md](great-crowds.md). Over ten fresh seeds of `crowd-2500.toml`, at most twice as many were to starve as with ideal draws, plus one. That is 1.8, or 2.2 with the launch. A run takes 16 core-minutes and 5.5 GB.

## Where the samples went

A probe (not committed) logged each contest and sample of the crowd's seats, for 150 s on seed 501.

| | Before | With the first two changes below |
|---|---|---|
| Contests with no entrant: first; second; third | 13%; 10%; 1% | 0; 10%; 0 |
| Samples that repeat a host of their seat | 7.7% | 4.3% |
| Variance over mean of a host's samples: the draw's; the contests' | Not counted | 1.6 to 2.0; 0.9 to 1.2 |

## The changes

1. **Marks are kept** until their crowd has a contest. That fills the first one, which is open for under 2 s, and [defeats hostile crowds](bugs/closed/hostile-crowds-take-marks.md).
2. **Winners are seated on time.** Both a contest and its winner had waited for a step, of up to 750 ms. A round now seats those that are due, at 5, 9.5 and 15 s of the tenure.
3. **Any listed subnet of a marked crowd may enter** the second contest.
4. **The remembered subnets take turns** at a marked crowd's draws: the last two winners are asked last. Each host has about eight places, so it was repeats at one node that made the draws lumpy. This matters among about 1,000 prefixes. Among 12,000 a host has 80 places, and the draws are even anyway.

## Results

The seeds were drawn and committed before the runs.

**The first three changes were not enough** (fbc8b202). Two starved on 450555, 662504, 439854, 613586, 304310, 855799, 355409, for 121 and 138 s, both in full /24s. We then stopped 537001, 818780, 109589 halfway, for the cores.

The seeds for all four (1825ab52) are 390564, 302151, 513135, 552950, 324913, 507444, 621518, 712389, 459077, 814918. **Two starved, so the requirement is missed,** unless the ideal is taken with the launch. They waited 121 s on the first seed and 140 s on the last. The other runs' longest waits were 95 to 116 s.

| Waits in a run, without newcomers' first, of over | 60 s | 70 s | 80 s | 90 s | 100 s |
|---|---|---|---|---|---|
| Before, one run on seed 501 | 129 | 51 | 13 | 5 | 1 |
| Three changes, mean of seven | 118 | 39 | 14 | 5.0 | 1.4 |
| All four, mean of ten | 102 | 33 | 11 | 3.3 | 1.0 |

So long waits fell by about a quarter, where we had expected well over half. We did not find where the rest went. After these runs, lists came to begin their marks at a random crowd, where they had taken them in turn.

## Costs

A node sends 1.04 to 1.05 packets a sample, for 1.04. Neighbours of fakes got 0.87 to 0.92 of their due in the first seven runs and 0.90 to 0.99 in the ten, for 0.93 before.

## Not built

| Cure | Why not |
|---|---|
| All three contests by host | It breaks the promise that half goes by /24 |
| A contest for the first sample | Turns end the same lumps, with no handshake, and leave that sample proof against loudness |
| More weight for full /24s | Their hosts are seen in 13.5 of 120 seconds, and the mean host in 14.4. So little is left to gain, and a volunteer beside a full /24 of fakes would pay |
| Calling more peers when unsampled | Fakes can pretend to seat the host, and here they do |
