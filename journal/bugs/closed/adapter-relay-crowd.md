# Several relays use up the connections to an honest host

Fixed. Found by a tester of the connectors.

## How it showed

On real processes, with 27 applications of the libp2p adapter:

1. Give liars three more prefixes, with five hosts in each. Each publishes one victim's peer ID, and passes QUIC datagrams on to it unchanged.
2. Start the victim's host, and its daemon 40 s after the others serve.

In two runs of two, the others got a third to a half of the victim's votes, and the victim as few of theirs. This lasted to the end of the run, over a minute later. No vote was lost if the liars relayed nothing, or had 20 hosts in only one prefix.

## Cause

Since [adapter-relay](adapter-relay.md), each address that publishes a peer ID gets a connection of its own. libp2p allows eight connections to one peer ID, and both ends count the relayed ones. So the dial to the verified address fails with "cannot reserve connection".

## Fix

`Limits` and `LimitsWith` lift the limit on connections to one peer ID. It stopped no attacker, to whom IDs cost nothing, and the limits for addresses, prefixes and the host still hold. A limit of zero, which blocks a peer, stays.

## Test

`TestACrowdOfRelaysLeavesRoomForItsVictim` has twelve relays, under both options, and fails without the fix. `TestAPeerThatTheApplicationBlocksStaysBlocked` checks the zero. In the tester's case no vote was lost.

## Cost

An application's own limit on a peer's connections has no effect, unless it is zero. A host that makes its resource manager without either option keeps the bug.
