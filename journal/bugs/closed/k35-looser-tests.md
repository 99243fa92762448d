# Tests that asked for less since they failed

Fixed. Readers of [the changed tests](../../changed-tests.md) listed them. Each is restored, or replaced because it was wrong, or is now an expected failure of the open bug that stands in its way.

| Test | What it had given up | Now |
|---|---|---|
| `liars-20` to `liars-50` | Attackers who go silent | All four run with them again. Fairness, verification and the attackers' share must hold. That nodes then refuse is an expected failure of [k20-loss-halts](k20-loss-halts.md) |
| `exodus` | A flat 15%, for 2 points over the attackers' share | The flat 15% on two seeds of three, and the other limits on all three. Attackers hold up to 13.3% there, and the worst node of 12 seeds drew 14.0 to 14.6% |
| A slow launch | 20 s, for 35 | 20 s for nine tenths of the nodes, on three seeds; 35 s for the slowest, on two of them; the promised 60 s on all. **The slowest does not meet 20 s,** which no promise asks |
| `TestCensusOfAHaltedNetwork` | That a firm census stays firm | It may go back to waiting once. `TestAFirmCountIsRightAndSeldomWaitsAgain` allows that in 2% of 300 modelled losses, and no wrong firm count from 20 s on. The old test was wrong: a report that finds a later date for the loss should wait |
| `TestAFloodOfPollsIsShed…` | Bursts of 2,000 | Restored |
| `floor-tenth` | CI skipped it | CI runs it, and every promise must hold |
| `floor-half-cut` | Its test demanded a broken promise, as if that were right | Every promise must hold, now that [newcomers are warned](../open/k5-stale-floor.md) |

## Failing by chance

The slow launch could. Its slowest node of 700 took 23.2 to 31.3 s on 16 seeds, and after later changes to the core 28.5, 29.7 and 38.6 s on the test's three. If one run in 20 passes 35 s, two of three do so once in 140, so the chance is smaller but not gone. A given tree always gives the same result. The ninth decile was 16.3 to 17.1 s on six seeds. With 125 nodes the scenario broke no promise on 40 seeds.

## The judge's allowances

Three are wider than a promise, and stay while their bugs are open. Each bug's test has the strict limit.

| Allowance | Bug |
|---|---|
| Over 15% in a window with few samples | [k2-timed-cuts](../open/k2-timed-cuts.md) |
| 40 s to notice a shallow cut, not 20 | [k21-late-notice](../open/k21-late-notice.md) |
| Refusing after the loss of an eighth | [k20-loss-halts](k20-loss-halts.md) |

## Cost

CI simulates nine more runs.
