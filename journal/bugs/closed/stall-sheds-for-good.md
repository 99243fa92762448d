# After one stall, an application that often paused lost queries for good

Fixed. Found by a tester of the polls.

An application that was busy for 0.4 s in each second gave 90% of its votes after one stall of 3.5 s. A lane that is behind sheds what has waited 150 ms, and each such query renewed the mark that had it shed.

Only a lane that is full, or that does not shrink while the application works, now renews the mark. The same daemon gives every vote from 15 s after the stall. No cost was found.

`TestAnApplicationThatPausesOftenGetsOverAStall` failed without the fix.
