# A hostile node answers a challenge that was sent to an honest address

Fixed in e7aa05d. Found by a tester of the core. Signatures are now [shared safely](../../shared-signatures.md).

## How it showed

Two hostile nodes among 20, which saw only their own packets, put their key on an honest address in 1,221 of 14,400 samples (up to 2,231 in other runs). They challenged each daemon ten times a second, read a nonce out of the Answer's path, signed it, and sent that to every daemon from the honest address.

## Cause

To save signatures, a node answered all challenges of a step under one hash tree, whose leaves were the nonces themselves. A path holds a leaf's sibling, so each challenger was shown another's nonce. The nonce was all that told the challenger who had answered. It also guarded the flags, the observed host and the cookie, of which the last two are not signed.

## Fix

**The responder** signs each challenge alone. The tree and the queue of challengers are gone.

That protects nobody from responders of earlier releases, which will be about for long. So **the challenger** stops relying on the nonce:

- A Challenge has a second secret in its padding, the *token*. A new responder makes it the Answer's path, which every release accepts and which the signature covers. An old one never reads it, so it cannot leak it.
- Any other Answer is held. The node pings the host with the token as the nonce, and takes the Answer only if both replies have the same cookie. A forger has not seen that cookie. If the held Answer was the forgery, the challenge is sent again.
- All of it happens within the request's usual life, so the view and the gate see only a slower peer. Over a round trip of more than 1.75 s two trips do not fit. After one late Answer, challenges therefore bring their Ping along for 20 s, and [those of that host](far-peer-without-token.md) for longer.

| Wrong keys | Before | After |
|---|---|---|
| 18 daemons of one release | 1,221 of 14,400 | 0 of 14,400 |
| 5 new daemons among 13 of b4fec10 | | 0 of 10,000, with 10.0% hostile and no refusal |
| The 13 old ones in that run | | 1,696 of 26,000 |

So an upgraded node is safe at once, and one that is not stays open for as long as any old responder runs.

## Tests

In `internal/node/protocol/exchange`: `TestAnAnswerShowsNothingOfAnotherChallenge`, `TestWhoeverLearnsANonceCanSetNothing` (400 seeds of forged keys, flags, observed hosts and Cookies, with and without loss), `TestAPeerWithoutTokensIsVerifiedOverASlowLink` and `TestACookieThatIsRenewedMidwayCostsOnlyTime`. The first three fail if every Answer is taken. The lab's tactic `steal-nonces` then gives 448,000 unverified samples among 125 nodes.

Two tests of batching were deleted with it, and the second node waits for its token where it waited for a path of two hashes.

## Cost

- A signature for each challenge, where a busy node shared one among up to 16. With all of this release's fixes a sample costs 36 µs for 31, and under a flood of challenges 114 for 56. An Answer is 16 bytes longer.
- Two more packets of 51 bytes, and a round trip, for each handshake with an earlier release, or with a node whose service key has over 48 bytes and leaves the token no room.
- Another implementation must return the token, or give a caller the same cookie twice in a row.

## What did not work

Only the first was built, by an earlier reader.

- **A Ping before every Challenge.** It is safe, but costs everybody two packets for ever, and both must arrive: attackers got 12.6% on a poor link. The token confines that cost to old responders.
- **A flag that says "I sign alone".** The forger signs the flags.
- **Waiting for a second, different Answer.** One lost packet lets the forgery stand.
- **Returning the token in the nonce's field,** which needs no room. Whatever pairs an Answer with its Challenge from outside, as the lab's judge does, would see no handshake.
