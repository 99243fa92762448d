# A node that served stated a reach of 0.47, for 1.00

Fixed in the model. It was seen once in the run of 50,000, 31 s after the heal. We have no trace of that node, so this cause is only the one that we could reproduce.

**Cause.** When two seconds of answers are lost, the worst run of tries can press a node without stopping it. The estimate then rested on that run alone, which was picked for its bad luck. Rounds stated as little as 0.36.

**Fix.** While a node serves, under 160 tries take its estimate no lower than its line. A moment's loss still lowers it that far.

**Test.** `TestLostAnswersOfAMomentStateNoDeepCut`. The least reach in its 300 cases was 0.38, and is now over 0.72.

**A wrong guess** was that a proof's first tries came from before the heal. In 150 heals with late peers and late steps, no round stated under 0.73.
