# Callers in many prefixes can fill a host of the libp2p adapter

Open for callers in a crowded or hostile prefix, and with `LimitsWith`. The rest is mended. It was a cost of [adapter-idle-streams](../closed/adapter-idle-streams.md).

## How it showed

Some dozens of prefixes that each held all the handshakes or connections which they were allowed left none for an honest caller, whose vote was then missing.

## Cause

Each prefix could take a sixteenth of what was free. And no sharing can help where attackers have more prefixes than the limit has places.

## What is mended

`Limits` adds a reserve of 3,000 to each inbound limit that a poll needs. A prefix gets into it only while it holds under two, so it takes about 1,500 prefixes to fill. A tenth of Tessellate is 1,220. Once handshakes are shared out, QUIC also proves each caller's address, or a forger could use up any prefix's two.

Over real QUIC, 1,200 prefixes besieged one host, and 200 others each dialled it and polled a second later:

| Each hostile prefix holds | Votes before | Votes now | The host's memory before | Now |
|---|---|---|---|---|
| Two stalled handshakes | 19 | 127; 200 | 100 MiB | 283 MiB |
| Six idle connections | 0 | 143; 200 | 510 MiB | 568 MiB |

In the first of the two runs, twelve daemons shared the three cores with the host and its attackers. It did not record why a vote was missing, but the host ended well under its limits.

## Cost

A besieged host needs up to about 300 MiB more for connections, and 190 MiB for unfinished queries. Its callers need one more round trip while handshakes are short.

## What is left

In a siege a prefix has two places, so a crowd's callers lose some votes, and those who share the attackers' prefix lose all. A host can't tell an honest prefix from a hostile one, so each further place costs it about 150 MiB. An application's own limits get no reserve, since it has chosen them.

Closing the oldest caller was not built. libp2p gives no way to end a handshake, and a caller dials a second before it polls, so attackers who dial fast enough would push it out.

## Tests

`TestWhatManyPrefixesLeaveIdleCostsOthersNothing` and `TestOnlyAProvenAddressGetsAShareOfTheHandshakes`. `TestACrowdCanCallAHostThatManyPrefixesBesiege` is expected to fail.
