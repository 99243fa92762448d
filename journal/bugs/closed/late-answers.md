# A tenth of the nodes make all others withhold their votes

Fixed in be3fdbd. Found by the tester who checked a record of clients' requests.

## How it showed

Five of 50 daemons kept their answers to challenges for some seconds, and sent them together. No link was full. After two minutes the 45 others gave 17% of their votes, and 39% of the votes that came were hostile.

## Cause

Ten late draws in a row, in the order in which their answers *arrived*, counted as proof of a full uplink. Peers choose that order. "Late" was also a fixed 1.1 s, whatever the link. Seven more bugs came of this signal.

## Fix

Draws no longer tell anything about the link. A node that is being asked takes *readings* (`poll/gauge.go`): it pings 12 winners of its latest 128 draws at once, and times the fourth reply. The node chooses when and whom, and a peer can be late but never quicker than the queue. A reading is high if it takes 200 ms longer than is usual for this node, or if even its first reply is 50 ms late and half are missing. Attackers in a tenth of the prefixes are nine of twelve once in six million readings, and six of twelve once in 1,800. A cut also needs [proof that the replies fill the link](false-proof-of-overflow.md).

A voter reads its socket every 31 ms, so a ping is far sharper than a draw was. That allows a quick controller (`poll/uplink.go`), in which a false cut is over in seconds. Nothing is measured while nobody asks, so an outage in both directions cuts nothing. After sixteen cuts in a row, the delay is taken for distance.

The same daemons now give 100% of their votes, and none blames its uplink.

## Tests

`TestALinkIsNotFullBecauseSomePeersAnswerInBunches` fails without it. `go test -v -run ALink ./test/uplink -seed N` runs all the links in virtual time, and a seed repeats its run. On seeds 1 to 16, links with room gave at least 99.8% of their votes, and congested ones recovered in 3 to 20 s.

## Cost

A voter sends 3 more small packets a second, and up to 24 while its link is in doubt or it answers hundreds of queries a second. The wire is unchanged, and every release answers pings.

## What failed on the way

1. Eight pings, and the third reply. A queue of 100 ms that counts bytes lets small packets slip in where no reply fits, all the more when they are spaced. The node refused 134 of 480 rounds. The pings are now twelve, and leave together.
2. Delay and near-total loss as the only signs. At three times the capacity of such a link, half of the readings were clear, and finding it full took 8 s. Hence the rule for a late first reply.
3. Answering every repeat once the cut was over. Repeats alone tipped over a link that was 80% full, every 25 s or so. For five minutes after a cut they now get an eighth of the replies.
4. One usual time for all. With three tenths of the peers near and the rest 450 ms farther, readings were quick or slow by luck, and the node gave 7% of its votes. The gauge now learns that spread: `TestALinkIsNotFullBecauseMostPeersAreFarAndSomeNear`.

## Not chosen

Judging each step's draws together. A reviewer's trial of that passed six of the eight cases, but draws come in bursts and may wait 750 ms at a peer, so the signal stays slow and coarse. We did not build it.
