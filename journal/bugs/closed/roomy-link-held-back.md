# One address kept a voter mute after its thin uplink had recovered

Fixed. Found by a tester of the polls.

A link was full for 15 s, and then had no limit. One address sent 2,000 queries a second without a cookie, and now and then repeated an answered one. The node gave 7 to 10% of its votes for as long as that lasted. Its Retries used up the old rate, so no reply was left for a trial to time, and each repeat renewed the limit.

No caller now renews a limit: only a timing does. And while no reading has been high for 8 s, packets other than replies count for at most half of the rate, so there are replies to time. The same three daemons give every vote from 10 s on.

The cost: on a link that really is thin, such a flood makes a queue before a reading finds it.

`TestALinkThatGainsRoomIsUsedThoughQueriesLackCookies` got no vote without the fix.
