# Every packet passes the exchange

## Problem

Three faults had one cause: each kind of packet did its own bookkeeping. A reply to a Fetch held a NAT open and was not noted as a contact, so its receiver later passed for a stranger.
A reply to a Query had the same gap. Honest queries to a node without polls counted as malformed, and raised the flood alarm.

## Options

| Where a contact is noted | |
|---|---|
| In each handler | That was the fault |
| For each packet that arrives | Two hashes for each push of a flood, and a node's ping to itself needs an exception |
| **Where a packet leaves** | That is what holds a NAT open. Polls have an outbox of their own, so `Vet` notes their callers |

`Exchange.Receive` parses, admits and matches, and a handler must return the packet's fate. Drops are counted there and nowhere else.

A full table of requests used to fail a draw unsent, and the view then forgot a live host. Now only pings, pulls and fetches can fail so. Challenges are bounded by the rate of draws.

## Secrets

Two copies of a virtual machine's snapshot would have repeated each other's nonces and draws. Reading the system for each random number would cost a system call each before Linux 6.11, hundreds a second.
So the driver reseeds the one generator at each step, with one raw call. The simulator never does, and stays replayable. Each period of cookies has a new secret from that generator, and each batch of signatures has weights from the system.

Copies still share what existed at the snapshot: the key, the view until it turns over, cookies for up to four minutes, and the secrets of the memory's order and its filters, which must not change while it runs.

## One sketch

The gate for challenges and the quotas of polls each had a table of counts. Both now use `limit.Quotas`. By arithmetic, 1,200 flooding prefixes cost one honest prefix in 900 its quota, where the gate's single cells cost one in 28.
It takes 64 KB for 18, and only during an overload.
