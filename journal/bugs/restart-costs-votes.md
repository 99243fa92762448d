# A far peer's restart costs votes

Open. Found by a tester of the polls.

At a round trip of 200 ms each restart cost 1 to 6. The first query is lost, and the repeat needs a new cookie.

No fix was tried. Cookies that outlast a restart would save a round trip.

`TestAFarPeerThatRestartsAsItIsAskedStillVotes` shows the cause.
