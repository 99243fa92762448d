# A node that was paused again and again served 26 s into a deep cut

Fixed. Found by a tester's record of real daemons.

Nodes were stopped for 7 s and ran for 0.5 to 2 s, in turn. Then 59 of 140 were killed. 5 of 16 drew a round over 20.5 s into the cut.

**Cause.** A node served until its tries showed a shortfall, and it made tries only while it ran.

**Fix.** [It serves only on recent tries](../../recent-evidence.md) that rule out such a cut.

**Test.** `TestNoRoundComes17SecondsIntoADeepCutHoweverANodeIsPausedOrStarved`.
