# A newcomer in a loss of 22% could take over a minute to serve

Fixed. Found by [rerolling the seeded tests](../../rerolls.md), in the core's model. It was in 0.9.2. Neither the bug nor the fix was run on daemons.

## How it showed

`TestNewcomerThatIsToldOfALossPassesOverNobody` failed on 7 of 20 rerolls. Its newcomers join 2,000 prefixes, of which 22% are lost, under an outgrown floor. Between 1 and 3% of them took over a minute, and up to 77 s.

## Cause

A start under the floor takes soundings, and a node makes those only while its last minute's tries give it hope. A newcomer hastens as soon as its memory seems to meet the old floor, when it knows about 1,100 live prefixes. Once peers have stated the size it needs 1,485, and makes only 10 tries a second. It knows that many after 25 s, but the hasty tries outweigh the rest until they are a minute old. The rise is too gradual to count as one.

## Fix

Hope leaves out the tries that no proof may include, once there are enough later ones. Proofs are as they were.

| Later tries that it takes | Median | Nine in ten | Slowest | Over a minute |
|---|---|---|---|---|
| As before | 33.5 s | 47 s | 77 s | 13 of 1,000 |
| 64, if they count more | 30.5 s | 38 s | 73 s | 2 of 1,000 |
| 100, if they count more | 31 s | 39 s | 73 s | 2 of 1,000 |
| 160, if they count more | 31.5 s | 40.5 s | 55 s | None of 1,000 |
| **160, whatever they count** | 31 s | 40 s | 54 s | None of 2,000 |

After the other changes of 0.9.3, 3 of 2,000 were late again, by up to 21 s. Such a node knows only 97% of the live prefixes when its lists end, which is 2% over its line, and 160 tries can lie two standard errors under that. So for a minute after its lists, hope ends only at three. Then none of 4,000 was late, and the slowest took 57 s.

## Cost

A node just under its line may hope in vain a little more often in the minute after it has read lists. That was not measured. The report of a simulated launch, cut and heal of 10,000 nodes is the same in every figure.

## Test

`TestTriesOfAHalfLearntMemoryDelayNoStartInALoss` fails on 8 of 8 rerolls without the fix. The test that found it is unchanged, and passes on 100 of 100.
