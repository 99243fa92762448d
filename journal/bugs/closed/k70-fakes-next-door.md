# Fakes in a volunteer's prefix take its samples

One half is fixed, and the other is a limit.

**A volunteer whose answers take 2 s got nothing beside fakes on standby.** That [is fixed](standby-takes-voters-samples.md), and `TestFakesOnStandbyTakeNoDrawOfARememberedVolunteer` has that delay.

**Fakes that vote can take 99% of a volunteer's share.** A tester put 250 fakes in a real daemon's /24, or one in each other /24 of its /16. It got 144 to 241 samples in 5 minutes, where a lone node got 24,000. It never waited over 13 s, among 100 daemons.

No fix exists for that. The 251 hosts answer alike, so a rule can't give the volunteer more than it would give a fake at that address. Their shares add up to one prefix's, so at some address that is under 0.4%. And a larger share for a full prefix would go to the attackers' tenth first.
