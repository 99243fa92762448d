# Polls that had waited out a freeze were refused

Fixed in virtual time. Found by the audit, which has not been run again.

After a freeze of 3 s a node refused 9 and 60 polls as `overloaded`. The freeze counted as one late step, and the work that had piled up as a second. Two in a second apply the brake for sudden loads.

A node that kept up, and is then late by a second at a stroke, now has half a second in which that brake does not apply. The cost is that a real overload which begins so is braked that much later. A host that needs longer to catch up still counts as overloaded.

`TestThePollsThatWaitedOutAFreezeAreNotRefusedButLastingLatenessIs` had 48 of 60 polls refused without the fix.
