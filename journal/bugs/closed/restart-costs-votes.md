# A far peer's restart cost votes

Fixed. Found by a tester of the polls.

At a round trip of 200 ms each restart cost 1 to 6. The first query was lost, and its repeat needed a new cookie, for which there was no time.

Each period's cookie secret is now derived from the node's seed and the date. Twelve restarts of real daemons cost no vote.

A first version silenced the warning about a copied key, since a node knew its own answers by their cookies. So [16 bits](copied-key-unnoticed.md) of a cookie now mark the run, and prove nothing.

The costs: a cookie has 55 secret bits, not 63. Whoever steals a seed can make that node's cookies. A host that boots with the same date each time repeats its cookies. A restart still costs a Retry if the wall clock has been set by minutes since the last start.

`TestARestartOfAPeerCostsNoRoundTrip` and `TestCookieOutlastsARestartButNotItsTimeItsKeyOrItsNetwork` cover it.
