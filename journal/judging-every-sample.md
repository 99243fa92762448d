# The judge counts every sample

## The problem

A split of 67 to 33 for six minutes (lab/sim/testdata/long-split.toml) printed "Every promise held" while nodes drew 16.1% hostile. The judge left out the samples of any node
whose attackers held over 12% of what it reached. That excuse began exactly where the floor of two thirds stopped protecting, so no run could show that the floor had no margin.

## What was removed

| Excuse | What it hid | Now |
|---|---|---|
| Samples in a split | 16.1% in the long split | They count. With `node.floor = 0.833`, which is two thirds, that run fails at 16.1%. With four fifths both sides refuse, and the worst node has 11.6%. |
| 24 s of samples after a brief, deep cut | Nothing that was found: `split-flapping` gives 11.9% without it | They count. |
| A limit that rose after a lasting loss | Up to 20% in `exodus` | The limit follows the attackers' share at the start. |
| A newcomer under a stale floor need not refuse | 20.7% for a minute in `floor-half-cut` | The run fails, and a note names the stale floor. |
| A network that ended halted exited with 0 | Any scenario whose loss the new floor does not bear, such as the old `exodus` and `mass-exit` | It exits with 1. |

For the stale floor there were two options: keep the excuse and give such a run a verdict of its own, or drop it. The first needs a second list of exposures for every side, and a rule for who gets it.
The second needs nothing, and says what happened, which is that a client got biased samples. Its price is one built-in that fails. A test holds that only the newcomers fail in it.

## The bands

They were 73% and 58% of the network, round a floor of 67%. As shares of the floor these are 1.095 and 0.87, and the same shares of four fifths are 87.5% and 70%.
So the upper band is exactly "losing an eighth stops nobody", and the meter is asked for no more and no less than before. The bands are now taken from what a node requires, so a stale floor keeps the old ones.

Between the bands a node may serve, and only fairness judges it. `near-the-floor` holds nodes there for six minutes: at 125 nodes the worst drew 13.5%.

## A slow launch

`founder` failed on the new floor: a node served 22.9 s after the floor could first be met, where the judge allowed 20. Prefixes arrive more slowly late in a launch, so a network stays longer
just over its floor, where the proof is slow. The 20 s were the goal for a heal, which has been withdrawn, and the promise is 60 s. The end of a slow launch now counts as a heal.
An ordinary cold start gains nothing: its wait for the floor still comes out of its 60 s.

## A wrong assumption

The judge took it that hiding a node's prefix from a few victims costs that node nothing. The first `near-the-floor` had 18% victims, and 12% of its rounds seemed to state a reach that was over 10 points too low.
The nodes were right. Sides now also go by which cuts hide a node's place.

## 720 samples for 720.5

The black box's last failure was the check's. The first guess, that it counted too little of the last second as frozen, was wrong: it counted 0.894 s, and the truth was 0.893.
It owed samples by the second, but a client asks for whole rounds. The daemon ran for 9.107 s of that window, in which 36 or 37 polls fall, by the phase of the client's ticker.
A model daemon that answers every poll at once fails the old check in the same window, with the same 720 (audit/judge/starved_test.go).

Rounding every debt down to whole rounds would have cut a starved daemon's from 4 rounds in 10 s to 3. Instead the debt is capped at the polls that are sure to arrive, so it changes only where no daemon could be sure to pay it.
