# Tests changed for saved terms and the census's doubts

| Test | Change |
|---|---|
| `TestAnAnswererThatIsReplacedJustBeforeARestartGoesOn` | The expected failure is now the case `r-` of `TestOnlyAReplyEndsAnAnswererWhateverRestartsFollow`, whose node has a state directory. The old one's had none, and such a node still forgets its terms |
| `TestABriefReplyEndsThePythonAnswererThoughItWasCutOff` | It no longer copies the server's offset for terms, which is gone. It asserts the same |
| `TestACensusIsTrueFromTheMomentOfALoss` | Its model has no open tries, so it would fail whatever the product did. `TestACensusDoubtsItsCountWithinSecondsOfALoss` expects the failure of real cores in the first second, and asserts the truth from 4 s on |
