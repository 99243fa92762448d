# A paused node voted with an expired reply

Fixed in 598f9d52. A tester of the polls paused a daemon within a step, and got its expired reply 11 times in 144 polls.

The loop read its clock before its socket, and judged the packets at that time. It now reads the clock again after each batch, for the sampler's packets too. That reading is the only cost.

`TestAQueryThatComesAfterAReplyHasExpiredIsDeclinedWhereverTheNodeStoodStill` pauses at twelve points. Four failed without the fix.
