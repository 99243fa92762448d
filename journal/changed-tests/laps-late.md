# Two late tests of laps

A second reader's verdict, by reading only. The reader did not write them.

| Test | Verdict |
|---|---|
| `TestSuddenLossOfAQuarterStopsNoNodeThatHasJustStarted` | Sound, and new. Its 16 nodes can show a stop that is common just after a start. They can't show one in 4,000, which [the simulator still finds](../judging-deep-losses.md#figures) among 12,000 prefixes |
| `TestLossIsBorneUnderAMapAndNoTenantStarves` | Sound for service and the margin, but **shared clouds are held to 26%, not 28%**. "No tenant starves" there means that at most one in 25 gets no sample from one node in 5 minutes, which is twice chance. The promise is of all nodes together, and only the simulator judges that |
| The term for clouds in `windows` | It applies only under a map, so no earlier test moves. It is a model of the variance, and was not checked against a measured one |
