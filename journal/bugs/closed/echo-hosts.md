# A host that only echoes passes every audit

Fixed in e7aa05d. Found by a tester of the core.

## How it showed

Liars named third parties in 10,000 prefixes whose port 7 sends each datagram back. Memories grew from 39 prefixes to thousands, the draws were spent on hosts that can't sign, and within six minutes nearly all of 36 nodes had refused.

## Cause

The node answered its own Ping when the echo returned it, and took its own Cookie, returned in turn, for the host's reply. It had the right nonce and the right source. Only seeds were checked for this.

## Fix

A reply whose cookie the node itself made is dropped. That needs no table and no search, and is one hash for each reply that matches a request. It holds for Cookies, lists and pieces of files, and for an echo that answers from a second address. `Exchange.Send` now gives every reply its cookie, since a Piece had none. An Answer was already told by its key.

The same daemons now remember 39 prefixes throughout, and refuse no round.

## Tests

`TestAnEchoAnswersNoRequest` fails without the check. The lab's scenario `echo` then breaks three promises among 125 nodes, with a start of 183 s.

## Cost

None that was measured. A node's ping to its own address counts as unanswered.

## Not chosen

Looking each incoming *request's* nonce up among the open ones. That is a search for every packet of a flood.
