# A silent round was not asked again, though seconds remained

Fixed. Found by a tester of the polls. [A simpler rule](../../silent-rounds.md) has since replaced this one.

With the link down for its first 420 ms, a poll of 3 s got no vote. A round that was mostly silent had at most one repeat, at 331 ms.

Such a round now has its second at half the timeout. One that has had none gets it as soon as another poll shows that the link works, while there is time for a round trip. The latest poll has no other to show that, so it is asked again at half its timeout if nobody at all has replied. The same polls get all 20 votes.

The cost: on a dead link, a caller who makes one poll at a time sends each query up to three times.

80b772e9 also repeated a round once most of it had replied, however late. That made callers on slow links ask harder, which `TestAnOverloadedCallerAsksNoHarder` refuses.

`TestASilentRoundIsAskedAgainWhileThereIsTime` and `TestALonePollIsAskedAgainThoughTheLastFoundTheLinkDown` failed without the fix.
