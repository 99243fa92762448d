# For minutes after its route grew, a node ignored repeats

Fixed. Found by a tester of the polls.

After its round trip went from 20 to 300 ms, a fifth or more of a node's lost replies cost their votes. The usual round trip rose by only 1 ms with each reading, so readings stayed high, and repeats seemed to have crossed their replies.

It now rises by 50 ms with each trial that finds no queue of the node's own. On a real daemon, 70 s after the change, 319 lost replies cost no vote. The cost: another program's lasting queue becomes usual sooner. One quick reading undoes that.

`TestALinkIsNoLongerTriedAMinuteAfterItsRouteHasGrown` failed without the fix.
