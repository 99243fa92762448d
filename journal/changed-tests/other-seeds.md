# Tests of the core that changed to hold on other seeds

A second reader's verdicts, from the diffs. The reasons are in [the tests on other seeds](../seeded-tests.md).

| Tests | Verdict |
|---|---|
| Service through a loss of 24 to 25%, starts in one, the cost of a join, the filling of neighbours' slots, a cut's notice within 20 s | Each allows one or two misses, in at least twice the runs, and bounds how bad a miss may be. None of those aims is promised, and fairness is still demanded of each run. They would miss a fault that strikes one run in ten, as the old ones mostly did |
| The start after a fault at 24% lost | As strict where it matters: the promised minute is now demanded of every run at 23% |
| The rarest host of a crowd | About as strict. Two runs of nine may be under a sixteenth, where six were not held to that |
| A voter whose router fills | **Later.** It may take 195 s for 120, and most of that is the table's filling |
| "Two rounds a second" bears 21% for 22, and "a higher min-reach" halts at 22% for 18 | **Weaker, and true.** New tests state the rates at the old depths: 6 and 5 nodes of 16 may miss. So `min-reach` is no sharp limit |
| A margin of 5.5 for 6.3, at a pace of 20 just at the floor | **A weaker limit on fairness,** for that one case. It is what 20 samples a second give there by the formula, so the old limit was met by luck. No window may pass 15% |
| A node's rests through a cut | Weaker in that three steps in ten may be short, but each must have a burst as its cause |
| `TestAnswersTimedToAClientsRhythmBuyNoSamples` | Only its set-up differs. Its clients have different seats again, as they had |
| `TestFirstRoundsAmongPeersOnStandbyAreFair`, the warnings to a braced peer | The same limits, on more seeds |
