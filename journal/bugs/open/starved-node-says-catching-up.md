# A starved node that is cut off says `catching_up`

Open, but narrower. It refuses in time, but for the wrong reason, which the lab counts against recovery. A caller that allows partial rounds gets none meanwhile.

Any step of over 4 s used to cause it. [Such steps now keep their answers](../../slow-hosts.md#the-rules), and in a split in halves the node says `cut_off` as it stops. `TestNodeWhoseChallengesKeepLeavingLateSaysThatItIsCutOff` shows that.

Three cases are left:

- A cut that leaves under 40% looks like what a stall does. After a step of over 4 s, the node says `catching_up` for 10 s more.
- A node that stands still for over 8 s must prove its count afresh, and forgets its tries. If that happens again and again, it never has enough.
- The word changes only at a step. With steps of 10 s, the node's tries grow too old before it has judged the later ones.

In four runs on a core that was too slow, up to 5 of 45 daemons still said so 20 s into a split in halves. Beside them, up to 18 of the old ones did.

It could say `cut_off` whenever its proof lapses. But every pause would then be taken for a cut.

`TestNodeThatKeepsStandingStillForLongCannotSayThatItIsCutOff` shows the second case.
