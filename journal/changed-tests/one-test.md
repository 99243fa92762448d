# Tests that changed when the gate became one test

A second reader checked 970cfc43 and 49cdfefd.

| Test | Change | Verdict |
|---|---|---|
| `TestNodeStopsAtItsFloorOnlyJustAfterACut` | Replaces the test that a short spell slows the next start | It tests the rule that took that one's place, from both sides, and keeps the limit on a heal. It fails without the probation |
| `TestNodeStopsOverItsLineOnlyJustAfterAShortSpell` | Replaces that one in turn. Its fall is to 72.5%, for 74% | It follows the narrower probation, and adds a long spell that must not bring one |
| `TestNoNodeStartsJustUnderTheUnfairShare` | New | It fails if a proof rules out only 15/16 of the line, as it did |
| `TestNoHistoryMakesANodeUnfairOrHaltsItBeyondOneWord` | No start under 68%, and no unpressed or repeated spell under 70%. A new event leads there | Stricter. No earlier case is shadowed |
| The rig, and the histories' model | Soundings and the draws of a close node go in laps. A history's nodes rest as real ones do | As in the product. Neither loses packets, so only the core's tests show that a proof gives laps no more credit than they are due |
| `TestLineUnderACountedSizeIsNotTooLow` | A counted size may be a fifth too high, for a seventh. At most 3 of 20 may be a tenth too high | **Looser at the top,** which costs depth and never fairness. The new count bounds the usual case more tightly. The lower bound is unchanged |
| `TestSoundingsThatAreCalledOffCountForNothing` | The link is slow first | Only its setup. Late answers are now what calls soundings off |
| `TestHandfulOfAnswersIsNoProof` | The claim's new form | The same figures |
| `TestFormats8And9KeepEachSizesWordAndLeaveTheKeyAsItWas` | Reads format 8, and writes format 9 | As strict |
| `TestNodeWhoseLinkIsDownFor4SecondsInEvery20ServesThreeQuartersOfItsRounds` | Four of its six seeds have far peers | Harder, with the same limit |
| The census of a crowd's departure (56dfd6da) | It is given the node's cap, where it had none | Only the setup, which now matches a real census. No limit changed |
