# After one stall, an application that often pauses loses queries for good

Open. Found by a tester of the polls.

It gave 90% of its votes from then on. Each query that is shed for its age renews the mark that has it shed.

80b772e9 is an attempt at several bugs, which was left out because four tests fail with it. It leaves that renewal out. With it, the case passed on real daemons.

`TestAnApplicationThatPausesOftenGetsOverAStall` shows the cause.
