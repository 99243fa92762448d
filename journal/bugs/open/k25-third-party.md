# An address that liars keep naming is pinged for ever

Open. The case that was shown is fixed in ae95513 and 0a5bc8b. It was a caveat in the manual, and a tester of known limits showed it.

## How it showed

Liars named one silent address in every list, and in Introduces. Each serving node sent it 23 packets a minute, which is 1.5 MB/s from 50,000.

## Cause

A node did not remember that an address had been silent.

## Fix

A table of 256 hosts counts the pings that were sent on hearsay since each was last heard from. After three, a node that has its required prefixes ignores that host in lists and Introduces for a minute at a time. The host's own call clears the count. It now gets 2 packets a minute.

Up to 0.9.2 a host had one place in the table, and went unwatched while another rested there. Of three named hosts, one then got up to 4,700 packets in ten minutes, on 2 of 100 [rerolls](../../rerolls.md). It now has a choice of four: `TestAFewSilentHostsAreAllWatchedUnderAnyKey`.

## Still open

- Liars who name the address under ever new ports. Counting by IP address would let them hide an honest node, by naming dead ports beside it.
- A node that lacks prefixes. A newcomer whose seeds all lie sends 188 packets a minute.
- Liars who keep the table full, by naming hundreds of other silent hosts too. This was read in the code, and not run.

Each way it is one small ping for each list that the node asks for.

A node can't tell a third party from an honest host beside which liars name dead ports, until it has pinged the true port. So any limit for each IP address is one that liars can use up, and they write a tenth of every node's lists. That would keep a chosen newcomer out of all gossip. Sparing the usual port would only move the harm to nodes on other ports. Shunning a prefix whose list has failed does not help either: attackers have hundreds, and a node pulls from one of them only every 10 s.

## Tests

`TestAnAddressThatLiarsKeepNamingGetsOnlyARarePing` saw 1,500 to 4,800 packets in ten minutes without the table. `TestLiarsWhoVaryThePortOrFeedANewcomerGetOnlyARarePingToo` shows what is left.

## Cost

4 KiB. A host that was down while it was named three times is learned from lists up to a minute later.

## What did not work

- **Counting by IP address** (25f04e90). A third party under ever new ports then got 6 packets a minute. But with a lie in every tenth list, all of 100 nodes ignored the honest list that named a newcomer at that address, where none does now. `TestLiarsCannotHideAHostByNamingItsOtherPorts` keeps that case.
- **Counting every ping, and waiting a minute in every state.** Hosts beyond a cut were then ignored after the heal, and three tests of recovery failed.
- **Waiting 8 s while the node lacks prefixes** (ae95513). That newcomer sent 21 packets a minute. But the slowest start of `slow-launch` at 700 nodes took 21 to 36 s over nine seeds, two of them over the test's 35, against 20 to 30 before and 21 to 30 over six seeds without the wait. That may be chance. A start matters more than those pings, so the wait went.
