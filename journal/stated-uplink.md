# A stated uplink rate, and no slow trials

The meter's slow trials timed links that reorder packets, but paused the votes of [far and lossy links with room](bugs/lossy-far-link-pauses-votes.md). They are deleted, and an operator can state the rate instead, with the setting `uplink`.
