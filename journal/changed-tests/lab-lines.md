# The lab's lines for a loss of 28%

A second reader's verdict on 700c2ab2, which moved them. The reader did not write it.

**They fail the old code.** The reader built that commit's lab on the product of 7b3a4410, and ran 340 nodes on fresh seeds. `deep-loss` (4471) broke Steady: 4% of the rounds were served, and nodes sent up to 192 requests a second. `quarter-lost` (4472) broke it with up to 297. The same `deep-loss` holds with laps.

| The promise | The line | Verdict |
|---|---|---|
| 95% of the network's rounds at 28%, or 29% up to 2,000 prefixes, and 90% in every 5 s | The same, 0.3 points deeper | As strict. Newcomers no longer count as lost at the usual churn, which is stricter than before. Silent attackers count as lost, as they must |
| Each node through 25%, and starts within 60 s | The same | As strict, but for nodes on poor links, which count only toward the network's share, as before |
| Service within 30 s of a return, or 45 s among 12,000 prefixes | 45 s for all sizes over 2,000 | As strict at the two sizes that were named, and lenient between them |
| At most 200 packets a second, or 100 | *Requests*, as a mean over 2 minutes or more, from a minute into the cut | **Weaker than the words.** With its replies a node sent 136 to 166 in `deep-loss`, where the limit is 100. Peers and the flood decide how many those are, so the reading is sensible, but the manual must say "requests". A burst in the first minute is not judged |
| Refusal wherever serving on would let a window pass 15% | Within 2 minutes under 68%, 40 s under two thirds and 20 s under 60% | **Later than before** (40 s under 69.6%), which follows from serving at 70.7%. Between 68% and that, only the verdict on Fair catches a node that serves. That verdict is of each window, so no breach is excused |
| A margin of 6.7 standard errors | `keepsMargin`, in the tests of `deep-loss`, `trade` and the deepest losses | As strict there. It is no verdict, so a run by hand does not demand it |
| Under the full attack | `deep-loss` lacks `drip` and `flicker`, as the case that it copies does | They would deepen the loss |

`liars` left CI for `deep-loss`. `tessellate` still has all of its tactics.
