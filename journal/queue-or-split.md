# A queue, or a split: the gauge decides

## Problem

One lost packet is to cost no vote. In a split most pings are lost, as they are behind a full queue, and [three places](silent-rounds.md) took the one for the other. Two had been mended, each by a condition of its own, and the responder's had only a unit test.

Records of real daemons then showed the third. All voted, 3% of the packets were lost, and round trips took up to 280 ms. Every 26 s the network was split for 9 or 10 s, at 35 to 80%. The daemons were 7b3a4410 with the gauge's changes, since the recorder can't read the shorter packets, and logged each repeat that they ignored.

| Record | Daemons, splits | Votes | Lost to one packet | Repeats ignored for a queue | For a trial |
|---|---|---|---|---|---|
| One fact for both halves, seed 7101, on a busy core | 60, 8 | 440,000 | 7 | Not logged | Not logged |
| The same, seed 7102 | 32, 5 | 140,000 | 8 | **0** | 507 |
| A split begins no trial, seed 7102 | 32, 5 | 135,000 | 3 | 0 | 26 |
| The same, seed 7103 | 32, 6 | Over 150,000 | 3 | 0 | 8 |

So the responder's fix holds. But each high reading began a trial, which holds replies for 217 ms. A second try leaves after 331 ms, so with a round trip of 200 ms the vote was late.

## The rule

- **A long queue delays everything, and a split leaves some peers prompt.** `gauge.queued` says so, from pings and from the node's own votes. The caller and the responder both ask it.
- **A short queue also leaves some pings prompt. But it drops the node's replies, so callers ask again,** which those who can still reach it in a split do not. A reading with prompt pings is now high only if an eighth of the queries are such echoes, or the link is known to be thin.

In the last record the 32 daemons made 8 trials in all. `test/uplink` passes as before, with its short queues, policers and floods.

| Other options | Why not |
|---|---|
| Trials only if every ping is late | A queue of 100 ms would never be found |
| Ping the silent witnesses again: in a split they stay silent | More pings, and a matter of chance at 50% loss |
| A shorter pause | A far peer's second try has no time to spare at all |

## What failed

We first took the node's own shedding out of the caller's condition too. A caller on a full link then sent 116% repeats (`TestACallerWhoseLinkIsFullAsksNoHarder`). That its own packets fill the link is another fact, and stays.

## A swing that passed for a queue

With the seeds rerolled, `TestALinkThatIsBusyIsNotFullBecauseItsDelayVaries` gave 98.9 and 99.4% on two of 14. A trial had met the end of a swing, so its pause seemed to drain a queue of 600 ms. The node counted that queue, and shed replies until it would have gone. The trial before it had only to be as slow. It must now have drained some too, and both seeds give 100%.

## What is left

Of the last six lost votes, three were in a trial that chance echoes or an earlier reading had begun. In two, different peers replied 120 ms late at one moment, so the daemons' one core had probably stalled. One is untraced. A vote that meets both a lost packet and a trial is still late.

## Why "one lost packet costs no vote" can't hold without exception

It is true of a split's first seconds as of any other time: 3 votes of 140,000 were lost, where 8 were before. It can't be made exact.

- **A second try has no time to spare.** It may leave only after the longest round trip, or far peers would be asked twice in every poll. That is 331 ms, and its own round trip and two gatherings take up to 362 of the 369 that are left. So a stall of either machine, of 7 ms for the farthest peers, can make it late. Only a longer timeout, or sending every query twice, would cure that.
- **A peer that times its link can spare only half of the second tries.** If its reply was lost it knows the query again, and a trial now lets three such replies pass. More would let a flooder keep the queue from draining. Behind a queue of 30 ms, that took the seeds which give under 99% of their votes from 5 of 40 to none. It spares none on a limited link, and still costs a node that stalls on a thin one: 36% of the votes that fit go missing, for 31%. Sparing there too made that 39%, and sparing none after a drain undid the gain. But the repeat of a lost *query* is, byte for byte, a first try. A flag could say so, for which 0.8.2's queries have no room. It would save about one vote in 100,000, and was not built.
- **No peer can do without timing its link.** A queue of its own and a slow path give the same pings until it changes what it sends, and [a meter of another kind](delay-steered-uplink.md) needed the same pause. A stated `uplink` makes no trials.
