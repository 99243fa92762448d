# Stalls could halve a thin link's limit for minutes

Fixed. `TestALinkThatIsTooThinIsFoundFullThoughTheNodeStalls` showed it when another fix moved its random numbers. The old code fails it too, on 3 seeds of 24.

A stall during a trial parts the answers to its pings, so the link seems slow. Two such timings agreed, and cut a right limit to a half or a third. A limit rises only by steps.

What a stall can explain now lowers no limit, unless the trial has also drained a standing queue. All 24 seeds pass. The cost: a stalling node whose link gets thinner notices only once a queue stands.
