# A full link is not found if packets are reordered before its queue

Open. Found by the audit's trial `links`, whose own link had that fault.

## How it showed

The voter on 0.6 Mbit/s shed no query, and gave 106 of its 27,908 votes.

## Cause

A [trial](false-proof-of-overflow.md) sends a burst of replies between two pings to each peer, and needs them to reach the queue in that order. The audit delayed each packet by where it went, with up to 70 ms between peers, and only then put it through the modem. So both pings to a peer reached the queue together, and most were 30 to 120 ms apart behind it, where a proof takes 130 ms.

A home's modem is the first hop, and gets the packets in order. With the audit's put first too, at the same rates, queues, losses and limits, the same daemon found its link full within 3 s, and gave 12,466 of 27,701 votes. A voter whose packets take paths of different lengths to one narrow link still gives almost none.

The audit's link still reorders on busy cores, since it reads each destination's packets apart before the modem. About half of the trials then time a burst of 150 ms at under 25. In a copy that shaped the daemon's own packets, none that we looked at did.

## Attempts

After trials whose pings were nearly far enough apart, the node gathered for twice as long, so that more of the queue drained. Behind the old link the proof then took 50 s. It was not kept. Sending the pings well before and after the burst would let a jump of the delay pass for a proof, which is [what trials are there to prevent](varying-delay.md).

fa8c1ca4 needs no timing: it cuts the rate to 70% after four trials in a row that drain a standing queue. The test stayed at no vote, and a shaped link fell from 95 to 84% of what fits. Reordering hides the draining too, since part of the burst overtakes the ping that should lead it. Of 15 trials, one showed the 85 ms that it takes. So nothing in a pause of 217 ms tells this link from a distant one with room. A pause of 650 ms would, but it would make the votes of every distant voter late whenever it is tried.

## Test

`TestALinkIsFoundFullUnlessPacketsAreReorderedBeforeItsQueue` has a busy voter on two links. In order it must give 70% of the votes that fit. Reordered by up to 140 ms it gives none, as an expected failure.
