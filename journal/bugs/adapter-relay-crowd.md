# Several relays use up the connections to an honest host

Open. Found by a tester of the connectors.

## How it showed

On real processes, with 27 applications of the libp2p adapter:

1. Give liars three more prefixes, with five hosts in each. Each publishes one victim's peer ID, and passes QUIC datagrams on to it unchanged.
2. Start the victim's host, and its daemon 40 s after the others serve.

In two runs of two, the others got a third to a half of the victim's votes, and the victim as few of theirs. This lasted to the end of the run, over a minute later. No vote was lost if the liars relayed nothing, or had 20 hosts in only one prefix.

## Cause

Since [adapter-relay](adapter-relay.md), each address that publishes a peer ID gets a connection of its own. libp2p allows eight connections to one peer ID, and both ends count the relayed ones. So the dial to the verified address fails with "cannot reserve connection".
