# A full link was not found if repeated challenges filled it too

Fixed (K59). Found by the audit's trial `links`.

## How it showed

Among 40 daemons that each drew over 200 seats a second, the voter on 0.6 Mbit/s shed no query in 7 minutes, and `status` never named its uplink. It got almost no votes, refused for about half of the time, and took 80 s to serve after a restart.

## Cause

Its replies alone needed 85 of the link's 75 kB/s, so a queue of a second formed. Its answers then came late, and it and its peers repeated their challenges. Within 4 s its sampler went from about 60 packets a second to 330, and from 10 kB/s to 50, before headers. With its own queries, that fills the link without any reply.

A [trial](../../timed-uplink.md) blames the replies only if a pause of 217 ms in them drains the queue. Here it drains nothing. A pause of several seconds should end the repeats, but the node would have to hold back votes on delay alone, which [attackers and other programs can cause](varying-delay.md).

A usual client takes a tenth of those draws, and the link has under two thirds of what [the manual](../../../docs/volunteer.md) asks for.

## Attempts

Each began after three trials that had drained part of a standing queue and overflowed it. Each left the test below at no vote, on 16 seeds of 16:

- A pause of 1.3 s in the next trials.
- The least limit on replies, at once.
- No replies and no polls of the node's own for 10 s (e6c1566c).

So in that test the sampler's replies alone keep the queue full.

## Fix

Those now [pass the same door as votes](unproven-flood-fills-uplink.md). Beyond a share they pause in a trial, which so drains the queue and times the link. Once it is limited, further challenges get a cookie before their Answer.

That passed the test, and made things worse among 30 real daemons that drew fast. On 0.4 Mbit/s their repeats came back with the cookies, the Answers alone overfilled the link, and the voter refused for as long as we watched. So Answers may now take 55% of a limited link, and further challenges are dropped. That voter refused 128 of its 240 polls before either change, and now none. From 30 s on it gets every vote, and gives a third, as a voter on that link does. On 0.6 Mbit/s this smaller network showed no bug.

The audit's voter then found its link, but its limit crept up behind a queue that no pause drained. So a limit no longer rises behind a queue, and while one stands on a limited link, all replies pause in a trial.

| The audit's thin voter, one run each | Votes got | Given | Its three checks |
|---|---|---|---|
| With only the door, on a starved host | 1% | 0.4% | Failed |
| Now | 35% | 18% | Held |
| Now, in a copy whose modem gets the packets in order | 98% | 52% | Held, as did all others |

What is left is [the audit's reordering](reordering-hides-a-full-link.md).

## Test

`TestALinkIsFoundFullThoughRepeatedChallengesFillItToo` gave no vote at 270 challenges a second. It gives 43 to 52% on six seeds, where half would fit. Its challengers do not come back with the cookie, so `TestOnAFullLinkEveryRealChallengerIsAnswered` and `TestRealChallengersLeaveAThinLinkItsSamples` have some that do. The last refuses all the time without the share for Answers.

## Cost

A voter whose link has no room for its challenges is drawn less. Answers go before votes, so 400 real challenges a second leave a voter on 0.4 Mbit/s its samples, but only 0 to 59% of its votes.
