# The tests of the gate, after laps

A second reader, who wrote none of them, read the changes to `core` and `reach` from 7b3a4410 to f6a1a312. The rule that they test was replaced: [the line](../laps.md) moved from 74.2% to 70 or 70.5%.

| Changed | Verdict |
|---|---|
| Depths at which a node must stop: `TestShallowestDeepCuts…`, `TestSlowEclipse…`, `TestCutOfAThird…`, `TestLateAttackers…`, `TestVainHope…`, `TestCutsAtEveryStart…`, and nine more | Rule replaced. Each moved about as far as the line, and kept its times and allowances. But attackers have 15.2% in such a cut, where they had 14.3%, so the same seconds are worth more to them |
| Depths at which it must serve: 28% for 25, and no stop at 25.5 or 26% | Stricter. Two expected failures became plain tests |
| `TestASizeThatWasCountedAmongTheDead…` | Stricter: its cut is 1.5 points under the line, where it was 4.2 |
| A window's margin, now from the counts of its samples by prefix | Sound, and needed, since laps have no simple formula. It leaves out prefixes that were cut, forgotten or on poor links, which attackers' are not. It knows nothing of attackers whose prefixes change, so the traders' tests have no margin, only 15% on one seed |
| `TestMarginHoldsHoweverTheSamplesAreShared`, `TestUsualUserKeepsItsOwnMargin…` | **Had become slack by standing still,** at 24.5 and 25%. The reader moved them to 28.7%, where all 30 runs were served with margins of 10 or more |
| `TestShallowCutsTimedToEachStart…`: 12.8 and 13.5% for 12.4 | **Weaker, and a true regression.** In the same cut 7b3a4410 gives attackers 10.9 and 11.7%, and this 12.3 and 13.0%. It is the price of the deeper line, and under 15% |
| The model of histories: no service under 66.7%, and none by an era's end under 68%, for 70% | **Weaker than the line.** From 68 to 70% it demands nothing, though windows there lack their margin. Two other tests demand a stop at 68.5 and 69.3%. Not demanding service where attackers have over 14.2% is right |
| `TestOnlyAShortSpell…` | **Weaker.** A short spell must now cost 0.5 s, not 2. And the limit of a heal is worked out from the product's own count of draws, so it would follow that up |
| `TestIdleNodeDraws…` | Stricter at depth. It now allows twice the usual draws at 17% lost, which is over the floor |
| Slow paces: each depth is 1 to 3 points deeper | Rule replaced, since laps let a slow caller bear more. Each pace is still held to its margin at the depths where it is refused |
| `TestNodeWhoseDrawsAreHeldBack…`, `TestLossThatCanBeBorne…` | Rule replaced. The latter now judges 30 s of a loss, and allows 2% of stops at 28% |
| `TestStartWithAWholeMemory…`: 160 challenges beyond a view, for 100 | Weaker with cause: draws go on through a start, since only they notice a freeze |

## What the new tests do not show

- **Traders pass 15% among 12,000 prefixes at 28% lost.** That is an expected failure, and in the README. The case that stays within the threat model holds a twentieth at a time, at 24%.
- Service returns within 30 or 45 s in 16 runs of 18, and the others may take twice that. After a stop near the line it can take over a minute, which is an open bug.
- The packets are a mean over 5 minutes, which leaves out a loss's first minute. Peaks are only measured, with `-laps`.
- With ten capped clouds that attackers share with honest tenants, service is demanded at 26%, not 28.

## A last reading

| Changed | Verdict |
|---|---|
| `TestLossIsBorneUnderAMapAndNoTenantStarves` | New, on one seed. One node can show only that 96% of the tenants are sampled in 5 minutes. Where attackers have their clouds to themselves, the margin is infinite by construction, and only the 15% is judged |
| The variance in a capped cloud | Smaller, and sound, since a cloud's total is fixed in each lap. It changes no older test |
| `TestSuddenLossOfAQuarterStopsNoNodeThatHasJustStarted` | New |
| `TestRoundsAreIndependent…`: two cases count challenges for 10 and 20 minutes, not 1 and 5 | The same limits on a steadier mean. A short excess now passes |
| `TestJoiningAFullSizeNetwork…`: 208 pulls for 200 | Weaker by 4%, with cause: each seed is asked twice |
