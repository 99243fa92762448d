# In a loss, a node takes its slow link for a full one, and refuses for minutes

Fixed; no release had it. A tester who checked the record of real daemons found it.

## How it showed

At 22% lost, with round trips of about 1.5 s, half of the nodes took over 2 minutes to serve after a fault of 20 s. In the model it was up to 339 s, and is now up to about 35.

## Cause

A node that rests reads such an answer before it repeats the challenge, so the answer is prompt. In haste its steps are shorter, and all are late. That looked like a collapse, and each one barred a start for 40 s.

## Fix

If most prompt answers have taken a second at the usual load, the link counts as full only when answers are really lost.

That left 5 of 400 modelled nodes over 60 s, on links so slow that hardly any but attackers' answers were prompt. So a collapse also says nothing of the link if four fifths of the answers were late before it. None of the 400 is now late, though one still takes its link for full, and needs 57 s. With a limit of a half or of 0.65 none does, but a thin link then serves 16 to 50% on some seeds.

## What failed

Asking that of every link cut the service on one of 45 packets a second from 71% to 21%, since repeats get through there. Going by all answers, and not only the prompt ones, cut it to 51% or less. That test allowed 49%, and now demands 62.

## Test

`TestSlowLinkInALossIsNotTakenForAFullOne`.
