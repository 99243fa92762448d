# Callers in many prefixes can fill a host of the libp2p adapter

Open. It was a cost of [adapter-idle-streams](adapter-idle-streams.md).

## How it shows

Some dozens of prefixes that each hold all the handshakes which they are allowed leave none for an honest caller, whose vote is then missing.

## Cause

Each prefix may take a sixteenth of what is free.

## Why no sharing can end it

A host admits a handshake knowing only its address. Attackers in a tenth of Tessellate have 1,200 prefixes, and a small host has room for 256 handshakes and 1,024 polls. If each prefix takes one place, each looks like an honest caller on a slow link, whatever the rule. A stricter share would only raise the price from dozens of prefixes to a few hundred, and turn away the honest callers of a crowded prefix sooner.

Hanging up on the oldest would make it a race. But libp2p's resource manager can only refuse, and is never given the connection. The node's own polls hold nothing open for a caller.

## Test

`TestWhatManyPrefixesLeaveIdleCostsOthersNothing` is expected to fail.
