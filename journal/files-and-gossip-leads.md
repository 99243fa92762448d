# Testers' leads on files, gossip and the chain

These had been seen once, or only read in the code. Those that proved to be bugs have files in [bugs/](bugs).

## Files

All were run on real daemons.

| Lead | Outcome |
|---|---|
| Going back to 0.6.0, and forward again | In five trips the node kept its key and every change of keys. 0.6.0 knows no timer, so if the newest file is a timer's, it goes by the floor of the last change of keys. Upgraded again, it had the newest within 10 s. |
| 250 changes of keys never spread | They do. The first of 11 peers had them after 410 s, and the last after 480 s. |
| `network update` refuses a right floor early in a loss | It did not. From 22 s after 6 of 20 nodes were killed, 19 of 19 tries passed. At 6 s the comparison said `split`, and then `unsure`. |
| A young node's census is too low under an outgrown floor | True. Among 12,000 stand-ins with the floor 4,800, four nodes counted 2 to 5% too few after 40 s, and 0.9 to 1.3% after 160 s. Each stated ±1%. Their comparison was `unsure` at first, and from 80 s they suggested 78 to 79% in place of 80%. [The error now allows for most of that](bugs/closed/young-census-too-low.md). |

## Gossip and the chain

| Lead | Outcome |
|---|---|
| One announcement and one copy are too few if packets are lost | No, since QUIC repeats them. Of 306 deliveries in virtual time none was lost with 5% or 20% of packets lost, nor with blocks of 64 KiB at 5%. |
| Slow links lose gossip | None of 306, with blocks of 64 KiB at 1 Mbit/s. The slowest 1% took 10.9 s, and with plain gossipsub 10.8 s. |
| Gossip ends when the only poller closes | Not beside a daemon. With 2 of 20 closed, 1,615 of 1,615 deliveries came. |
| Daemons without an application keep their places as neighbours | True, and meant: a rule that passes over absent hosts gives their places to attackers. With 10 of 20 applications killed, 351 of 351 deliveries came. By arithmetic, in a large network 0.8% of hosts would then have no live honest neighbour among eight. |
| The chain takes a daemon's wrong service port | It may be a forwarded one, so it is not refused. With two of seven signers so, all 14 validators finalised 20 blocks in 100 s. |
