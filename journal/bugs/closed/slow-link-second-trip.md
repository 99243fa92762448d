# A node on a slow link refuses among peers whose Answers have no token

Fixed; no release had it. Found by a tester of clients' records.

## How it showed

1. Sixty daemons with a floor of 48 each had a service key of 64 bytes.
2. Six of them got round trips of 2.4 or 2.8 s, with 0 to 10% lost each way, and were restarted.
3. Each was asked for a round every 2 s, for 150 s.

Five of the six refused later than 60 s after the restart. Two never served, and one without any loss served for about 4 s in every 20. They said "cut_off: about 26 live prefixes in reach, need 48" or the like.

With no service key, and the other 54 daemons on b4fec10, the three at 2.8 s did the same. With keys of 48 bytes all six served within 25 s and went on. So did slow nodes in a network that was all on b4fec10, with keys of 64 bytes.

In another run, quick nodes sampled one at 2.9 s under half as often as its due.

It breaks the promises that a restarted node serves within 60 s, that round trips of over 2 s with some loss cause no `cut_off`, and that a release works with the one before. No sample is wrong.

## Cause

Since [nonce-leak](nonce-leak.md) an Answer without the token also needs the reply to a Ping. Two round trips do not fit in a request's life, so the Ping is meant to go along with the Challenge. But it goes only with a repeat (`repeat` in `exchange/doubt.go`), and a node on a slow link sends its first repeat after 1.75 s or more. That Ping's reply is barely in time, and a later one's is not.

## Fix

The first try brings the Ping along too, as the tester proposed.

## Test

`TestNodeOnASlowLinkServesAmongPeersWithoutTokens`.

## Cost

For 20 s after one late Answer without a token, every challenge has a Ping beside it. Any slow or hostile peer can bring that about.
