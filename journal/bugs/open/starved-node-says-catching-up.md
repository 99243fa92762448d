# A starved node that is cut off says `catching_up`

Open. It refuses in time, but for the wrong reason, which the lab counts against recovery.

A node whose challenges keep leaving late [can't tell a cut from its own stalls](../../recent-evidence.md). So it says `catching_up` until its steps are in time again. A caller that allows partial rounds gets none meanwhile.

With 110 samplers on a core of which 60 or 66% was stolen, 56 and 67 still said so 20 s after a split in halves. In 0.8.2 none did, in two runs. With the first mend of the late notice at most one did, probably because its early lapses freed the core.

It could say `cut_off` whenever its proof lapses so. But a theft of 10 s would then be taken for a cut. Those runs were made while a node still took its late tries back.

`TestNodeThatKeepsTakingBackItsTriesCannotSayThatItIsCutOff` shows it.
