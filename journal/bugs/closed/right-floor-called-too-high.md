# A right floor was called too high

Fixed. Daemons logged it 19,000 times in the run of 50,000.

**Cause.** A node serves as soon as its count reaches the floor, so its first count lies just over that. Among 360 daemons, about 60 of 75 such lines came within 20 s of a heal. The rest came at a start, or as the cut began.

**Fix.** The status has no such verdict in the first 30 s of serving. The log waits until it has held for a minute, as the alert does. A floor that is too high is so logged 90 s later.

**Test.** `TestFloorIsCalledTooHighOnlyOnceTheCountHasSettled`. On one core, 12 of 45 old daemons logged it, and none of 45 new ones.
