# On a far too thin link that reorders, a voter can give no votes

Open unless the operator gives a [stated rate](../../stated-uplink.md), which ends it, and which `status` advises. Without one the silence lasts, since the slow trials that are described below are deleted. [No one rule](../../reordered-links.md) was found to take their place. Found by a tester of the uplink's fixes. It is in 0.8.1 too.

## How it showed

Voters had 450 kbit/s, a third of their need, with a queue of 1 or 2 s. Their packets were delayed by up to 70 ms before it, by peer. In four runs of each build, 15 of 24 gave under 5% of their votes after 50 s, and 11 of 24 on 0.8.1. Some still did after 110 s, and one refused 63 rounds. Voters whose packets stayed in order gave a third.

## Cause

A log of each trial on those daemons showed two.

- **No [slow trial](../closed/reordering-hides-a-full-link.md) came.** Reordered timings made the link look fast, so the bursts grew. They then overtook the pings, and the full queue dropped most of those. A trial with under four answers ahead was never weighed. One with a few more did not count toward a slow trial, unless an earlier one had come through whole.
- **Slow trials timed nothing.** The node's other packets took about two thirds of the link. So a pause of 650 ms drained the queue by 0 to 180 ms, and the burst overflowed it again. Two in a row had to succeed, and each failed run doubled the wait for the next.

## Fix

A link is *swamped* if a trial loses half of a volley and the answers are overdue. Such a trial is weighed, and counts. For 15 s after it, a slow trial pauses for as long as a ping takes, up to 2 s, with the same burst and 8 kB at least. One that drains nothing does not end the run. What a slow trial must show to set a limit is unchanged, and nothing is shed before that.

In two runs of the daemons, all 12 voters gave 20% or more after 30 s. The table has the modelled voters that gave under 8 votes a second, where about 30 fit.

| Seconds after the link shrank | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | 60 to 70 |
|---|---|---|---|---|---|---|
| Before, of 48 | 81% | 56% | 46% | 38% | 25% | 21% |
| Now, of 96 | 88% | 36% | 10% | 3% | 1% | None |

The second row is from before [the second trial of a limit](../closed/swinging-delay-passes-slow-trial.md).

## Tests

`TestAVoterOnAThinLinkThatReordersIsAdvisedToStateItsRateAndThenVotes` has eight voters. It shows their silence as an expected failure, and then the advice and its effect.

## Cost

On a link that has room, but is overdue and loses half of a volley, a slow trial delays replies by up to 2.6 s, where it was 1.3. That costs votes with longer timeouts. If only most peers are overdue, it also costs the nearer ones [up to a third of theirs](../closed/lossy-far-link-pauses-votes.md) at the default.

## What failed

- Counting such trials, with the old pause, left a quarter of the modelled voters mute after 50 s.
- A pause of always 2 s emptied a queue of 1 s. The idle time then made one daemon's limit a quarter too low.
- A least burst for every slow trial lowered limits that were right, by about a tenth of the votes.

## What is left

It takes three trials and two slow ones, each through the queue, and then that must drain. If the node's other packets fill the link alone, no pause helps.
