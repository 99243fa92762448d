# Tests changed for saved terms and the census's doubts

| Test | Change |
|---|---|
| `TestAnAnswererThatIsReplacedJustBeforeARestartGoesOn` | The expected failure is now the case `r-` of `TestOnlyAReplyEndsAnAnswererWhateverRestartsFollow`, whose node has a state directory. The old one's had none, and such a node still forgets its terms |
| `TestABriefReplyEndsThePythonAnswererThoughItWasCutOff` | It no longer copies the server's offset for terms, which is gone. It asserts the same |
| `TestACensusIsTrueFromTheMomentOfALoss` | Its model has no open tries, so it would fail whatever the product did. `TestACensusDoubtsItsCountWithinSecondsOfALoss` expects the failure of real cores in the first second, and from 4 to 8 s allows a quarter of the counts to be over 2 too high |

## A second reading

The diffs were read. The first two are as strict: the case `r-` asserts what was an expected failure, and the second only loses a field. No test is left for a node without a state directory, which [its bug's entry](../bugs/closed/replaced-answerer-outlasts-restart.md#cost) lists as a cost.

The third replaces a test that asserted nothing, so it is stricter. The table had said that it asserts the truth from 4 s on, and now gives its real bound.
