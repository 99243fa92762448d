# A slow launch

`TestASlowLaunchServesNineTenthsInTwentySecondsAndAllInThirtyFive` launches 700 nodes over 75 s. Four fifths have started after 60 s, so the floor can be met 15 s before the launch ends.

Since [a first view waits while the network grows](../reading-twice.md), the 90% take 20.6, 23.4 and 23.0 s on the test's three seeds, and the slowest 31.8, 33.1 and 29.6. That wait ended a bias of about a point in a launch's first rounds, so we kept it. A shorter one would bring the bias back in `tessellate`, whose launch takes 30 s.

**The test is weaker:** nine in ten must now serve within 10 s of the launch's end, which is 25 s for 20. The limit of 35 s for all stays.

**A second reader** checked 61a1d536, and did not run it. The test is weaker, as this says, and records a real loss of up to 3.4 s: all three seeds miss the old limit. Time is the right price for a bias. The limit for all, the seeds and the workload are unchanged. The worst seed leaves 1.6 s under the new limit, and each seed must meet it, so a change of the protocol may fail it by chance.

For the same reason no node served in the 24 s of `TestResultDependsOnTheSeedAndNotOnTheWorkers`, where half are replaced each minute. It now runs for 40 s, and compares as much as before. No second reader has seen that.
