# A model's reading of the manual

A model that had not seen the code did each reader's first job from the README and the pages that it links, on loopback in a network namespace. It is one reading, and no study of people.

| Reader | Job | Outcome |
|---|---|---|
| Volunteer | Build, join a devnet, and act on `status` with a wrong network name, no `private`, a wrong `advertise` and `not-serving` | Stopped once, by the fault below. `Next` named each mistake, though the wrong `advertise` only at the second look, after 75 s. |
| Developer | Rounds and polls from curl, Python, and Go in a module of its own | Every example ran as printed. |
| Operator | 20 nodes under a signed file; a split of 13 from 7 by a firewall; a loss of 6; a new floor | The comparison told the split from the loss. Another node served 10 s after the publication. |

The Debian package, systemd, containers, libp2p and the runbook's changes of keys were not tried.

## The fault

`peersample run &` followed at once by `peersample status --wait` waited in silence for ten minutes beside a node that served. The command chose its address once, and the user's own socket
did not exist yet, so it chose the packaged one. Every test had given an address, and so had the pages' scripts. The wait now looks for the daemon again every five seconds.
Preferring the user's socket when neither exists would only have moved the fault to `systemctl start` followed by `status --wait`.

## What the pages lacked

- The volunteer was told to run `status --wait`, which prints nothing while a node refuses. So the reader who most needs the `Next` line would never see it. The page now gives a timeout.
- It did not say what to do when the port is taken, how to reach a node with its own `--state`, or what `remembered`, `0 usual`, `not admitted` and `unreliable` mean.
- The curl example sets the reply `blue` and gets only zero bytes, because a node does not poll itself.
- Trying the poll examples removes nodes from the devnet when their replies expire. Two had gone when the volunteer's node began to warn of the floor.
- The rehearsal lowered the floor on one node's census, which the runbook forbids. It now compares three.
- The floor, seeds and a network on one machine were each explained on two pages. The runbook now links to the operator's page.

## Left as it is

- Forty seconds after a loss, `status` said 15 live prefixes, its refusal said about 14, and the census had the true 13. On the small side of the split the figures were 12, 11 and 6. The page says to trust the census.
- `Next` for `cut_off` suggests getting IPv6 working even on a network that has none, since one node cannot know that.
- Censuses from one side of the split advised a lower floor, with the caveat that the pages give.
