# A gossip host behind a NAT falls behind on a thin downlink

Fixed by [fetching in turns](../../gossip-fetches.md). Found by a tester of gossip.

## Fix

A host asks one neighbour at a time, and sends none a block that it has announced. `TestAHostThatIsNobodysNeighbourKeepsUpOnAThinLink` is now a plain test: its slowest message takes 0.8 s, for 20 s.

The rest tells of the time before.

## How it showed

Hosts that were nobody's neighbour had 2 Mbit/s down. A block of 100 KB came every 2 s, a fifth of that link, and two small messages a second. Their blocks took a median of 15 s, for 3 s in 0.8.1. With a block every 1.5 s, one of four such hosts lost 6 of 60 blocks, where those of 0.8.1 lost up to 2. On 20 Mbit/s a block takes 0.1 s.

## Cause

Such a host asks every neighbour that announces a block, until one copy has come. So it takes up to eight, and later announcements wait behind them and come together. Gossipsub heeds ten of a peer's in a heartbeat, which shed some requests. [The fix for stalls](gossip-stall-loses-announcements.md) lifted that limit.

## What failed

At 4a22824b, a neighbour's announcements beyond ten in a heartbeat counted only for messages that none had announced before. In one run of the tester's case, blocks then took 2.5 and 3.5 s, for 2.8 and 3.2 in 0.8.1. But it trades delay for loss, as does the old limit. Of the 300 messages in the test below:

| | Runs that lost some | Most lost |
|---|---|---|
| Now | 14 of 100 | 101 |
| At 4a22824b | 20 of 20 | 59 |
| With the limit of ten | 20 of 20 | 56 |

The likely reason is that spare copies make up for what [a burst loses](gossip-burst-lost.md).

Not built: asking only the first two who announce a message. Each announces it once, so two liars could keep it from the host. That needs a timer that asks the next.

## Test

`TestAHostThatIsNobodysNeighbourKeepsUpOnAThinLink` is expected to fail. One copy of a block takes 0.4 s of its link, and in each of 100 runs some message took over 9 s. It shows the delay from spare copies, but not the difference from 0.8.1: it fails with the limit of ten too.

## Cost

None, since the attempt is undone.
