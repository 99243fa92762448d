# A batch of answers empties a policer, and the node halts

Fixed. Found by `TestPolicerThatAllowsTheMeanRateHaltsNoNode`, which [failed by chance](tests-still-by-chance.md). With cheap signatures it was traced in 1 of about 3,000 runs.

## How it showed

A node of 24 behind a policer of 1,000 packets a second, in bursts of 20, refused with `cut_off` for 12 s. One that is challenged 70 times a second did so 152 times in 100 minutes.

## Cause

A step that has gathered 32 answers sends them at once, before it looks for losses. Spacing had just lapsed by then, since it lasted exactly until the next step. If that step began it again, its bucket was full although the policer's was empty. So the first 16 packets that followed were lost, and those are the repeats. Eight challenges lost all four tries, the node forgot their hosts, and too few prefixes were left.

## Fix

Packets that are not spaced take the bucket's tokens too, and spacing outlasts the next step. The same 100 minutes have no refusal, and no challenge loses all its tries.

## Test

`TestPolicerHaltsNoNodeThatIsOftenChallenged` refused over 200 rounds at three of its five rates without the fix. It passes on seeds 1 to 150.

## Cost

After losses a node spaces its packets for one step longer. A policer still drops the end of each burst until spacing begins, and one that allows under 16 packets at once can still halt a node in a small network.
