# Rounds are dependent after a jump in demand

Open. Found with [dealing by demand](../../dealing-by-demand.md).

## How it showed

For 4 to 13 s seats come again early. Every such seat [is now counted](../closed/larger-round-cuts-rests.md) in `tooSoon`.

A burst of 20 rounds after 100 s without any is such a jump if a tenth of the memory is dead. One burst in five then has up to 22 seats too soon, and none has without the dead.

## Cause

A seat begins 5.5 s after its draw, so that no peer gains by answering quickly.

## What was tried

Two cures were built, and measured in the core's model among 12,000 prefixes. Each cell is of one caller's first 15 s, and for the cap of 30 s after a minute.

| | Today: seats too soon | Refusing such rounds (4ea9b243) | 40 draws a second (cf84de62): seats too soon |
|---|---|---|---|
| A second usual user | 177 | 16 of 60 rounds refused | 0 |
| Two nameless callers | 210 | 11 of 60 | 63 |
| 20 rounds of 40 a second | 6,691 | 163 of 300 | 0 |
| Rounds of 500, at the cap | 50,435 | 101 of 120 | 50,427 |

Refusing takes a usual user under its 80 samples a second because another has come, and withholds rounds that are fair and fresh. A caller that prefers that can drop the rounds that say `tooSoon`.

With 40 draws this bug's test and those of [nameless callers](k78-nameless-at-a-start.md) and [long streaks](k80-long-streaks.md) no longer show. But every node makes twice the handshakes, and weak ones halt: the tests' node behind a small router served 63% of its rounds, and the one on a thin link 26%, for 100%. A larger jump would also bring the bug back. Neither was kept.

## Tests

`TestRoundsAreDependentAfterAJumpInDemand`, expected to fail.

## Cost

None yet.
