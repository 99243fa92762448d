# Under the floor, nameless callers that shared a daemon got over 15%

Fixed. Found by a tester of the gate, on real daemons.

With 701 of 1,000 prefixes left, ten nameless callers each took 80 samples a second from one daemon. 2 and 5 of 320 had over 15% in 5 minutes, and their margin was 3 standard errors. A caller that took a new name every few seconds, or asked in bursts, lacked its margin too.

**Cause.** The line assumed that a caller is dealt every seat of a lap equally often. These got a random part of each, with repeats, since a pressed node drew at most 80 a second.

**Fix.** [Draws are independent](../../independent-draws.md), and follow demand up to 320 a second. A new name shuns the seats that its caller may have had. A caller whose samples still repeat too many seats is refused.

**Test.** `TestEveryCallerKeepsItsMarginOrIsRefusedInTheDeepestLoss`.
