# Across an overloaded link, blocks come later than with plain gossipsub

Open. Found by a second reader, over 24 seeds.

A host on 100 kbit/s publishes or is sent more than its link can carry, for minutes. About as many blocks cross in the end as with plain gossipsub, or more, and none twice. But only a third to a half as many cross within 20 s, and in one load the median delay is 68 s, for 34.

A host answers requests for 30 s, where plain gossipsub does for 5. On such a link a request waits in a queue, so its answer is often a spare copy that delays newer blocks. That is only a part of the cause: a receiver can't refuse a copy that is pushed. With 5 s much of the gap goes, but a home that stalls for 7 s then loses half of 400 blocks. [The figures](../../gossip-fetches.md#a-second-reading) have both.

[Three more designs](../../gossip-overload.md) were built and measured. Shorter times trade late blocks for lost ones. Deleting our own fetching gains nothing here, and loses on thin links. Sending one copy at a time cures a slow author, but no full downlink.

`go test ./gossip -run OverManySeeds -runs 24 -v` in `libp2p` shows it. One seed can't.
