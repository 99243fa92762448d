# Daemons on a slow host took turns to stop

Fixed for a host that can carry its daemons' steady work. Found in the run of 50,000 daemons, where 29 to 73 of one host's 100 served, minutes after a heal.

**Cause.** A step read and served requests for half a minute, and was then taken for a pause. A new proof could not be drawn in such steps.

**Fix.** [Six rules](../../slow-hosts.md#the-rules), which that page measures.

**Tests.** `TestNodeWithLongStepsStartsServesStopsAndHealsForLittleMoreWork`, `TestStepThatReadsForLongCostsNoProof`, `TestNodeThatIsAskedAThirdMoreThanItCanAnswerServesOnAndAnswersMany` and `TestChallengesThatLeaveLateAreNeitherRepeatedNorLost`. Each fails without its rules.
