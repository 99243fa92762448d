# A fake in a newcomer's /16 does not use up a seed's reserve

Not a bug. It had been [reasoned](../../breaking-fairness.md#left-open) and never run, until a tester of volunteers' homes tried it.

A fake in 100 or 250 subnets of three newcomers' /16 sent their only seed 3,000 packets a second, with valid cookies. The seed was a real daemon among 5,000 played prefixes. All three served, and were reachable, after 10.6 s in both runs, and after 9.6 s without the fake.

A subnet gets two challenges a second of the reserve, so a whole /16 gets under 600 of its 1,000. Fakes in several /16s were not tried.
