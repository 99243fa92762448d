# A silent round is not asked again, though seconds remain

Open. Found by a tester of the polls.

An outage of 420 ms cost a poll of 3 s all its votes. The second repeat is dropped, and not put off.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It sends it if a round trip remains. With it, the case passed on real daemons. But `TestAnOverloadedCallerAsksNoHarder` fails.

`TestASilentRoundIsAskedAgainWhileThereIsTime` shows the cause.
