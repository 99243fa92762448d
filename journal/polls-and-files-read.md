# A second reading of polls and signed files

A model that had written neither feature held their security arguments against the code, sentence by sentence, and used both on loopback daemons.
It is a model's reading, not a cryptographer's audit.

## Found and mended

**Anyone could make nodes forget a change of keys.** The digest leaves out the signatures, so whoever passes a file on can add lines to them. `Take` checked only the
signatures of the publishers in force. A restart or reload reads the kept files with `Parse`, which also checks those of the publishers that a file names. So a copy with a false
line under a *new* publisher's key was taken, passed on as the same edition, and dropped at the next start, together with every later file. The replaced keys were then good again.
`Take` now checks all that `Parse` does. The fuzzer had missed it because it asked only whether a wrong text is taken, never whether what is taken is kept.

**`sign` printed the secret key** when its two arguments were swapped, and so did `check` when given a key file: the TOML error quotes the line. A secret in a comment would have
been signed and sent to every node. The one function through which every file is read now refuses a text that holds a secret key.

**Honest neighbours of flooders lost up to 69% of a lone node's votes,** and the test exempted them. Its two IPv6 floods had no neighbour at all, since that was always an IPv4 caller.

| Option | Outcome |
|---|---|
| A quota for each /24 or /48 | Not built. The flood can hold every subnet of a prefix, each at an honest rate. |
| Prefer cookies that came with an Answer | Not built. A node answers 1,000 challenges a second from anyone, and a cookie lasts minutes. |
| A reserve of 36,000 a second in place of 8,000 | It adds to the prefixes' quotas. With 35,000, a flood of 100,000 a second had 62,600 served, which is more than a core can sign. |
| **One budget of 35,000, from which the prefixes' quotas are paid first** | Chosen. Every group gets 100% in all 14 cases, and attackers in a tenth of the prefixes buy no more work than they did. |

The price falls where attackers have many addresses in few prefixes. A real daemon under 33,300 queries a second from 5,500 addresses in 25 prefixes
(`BenchmarkVoter` with 12 peers in place of 60, one run each, on a loaded machine) refused no round, and gave its honest callers all their votes:

| | Replies a second | Share of a core | Memory |
|---|---|---|---|
| Reserve of 8,000 | 10,196 | 36% | 21 MiB |
| Budget of 35,000 | 31,509 | 68% | 22 MiB |

The larger budget would have buried an application that answers each query itself. So while 64 queries wait for it, only a prefix's own quota is served. With an application that
answers 2,500 a second, under a flood of 32,500 from five prefixes, 7 of 3,750 honest queries were taken in time without that rule, and all with it.
The first guess was that the rule would also protect one that answers 500 a second. Under a flood of 8,000 it got 75% in time, because a prefix may spend the quota of four seconds at once.

**A restart or a new mapping lost the vote of a peer over 250 ms away.** Two round trips of 300 ms do not fit 500, so the default timeout is now 700 ms. A poll still ends with its
last reply, and one with a silent peer ends 200 ms later than it did. Two other ways were not built. Padding each query to the length of its reply would save the second round trip, for
half as many bytes again. Letting a Retry extend the wait would let any attacker in a round break the caller's own timeout.

## Checked, and found to hold

- A vote needs the verified key's signature over the network, nonce, target, query, flags and reply. The encoding has one reading, a ballot closes once, and the two labels differ in their twelfth byte.
- A node that does not know its IPv4 address signs for any IPv4 target. That is safe: no vote rests on the responder's check, since a caller holds a key only for the address at which it was verified.
- An unproven source gets 33 bytes for at least 51, and a Piece is no longer than its Fetch. Every table has a bound.
- Polls write one thing into the sampler, a holder's cookie, and nothing that a draw reads. A node that does not use them pays a comparison for each packet and a lock for each step.
- The locks are always taken in one order. `TestCloseEndsEveryCallOfPolls` closes real nodes under all four calls, and passes with `-race`.
- Among 11 new daemons, one of db8106c went on serving, and was `no_reply` in a poll.
- Files that were unsigned, cut, signed by a stranger or by a replaced key were refused, each with its cause. A daemon that was killed after a change of keys came back with it.

## Left

**Rival changes of publishers merge only within two minutes.** A node that has held one change for long, and is shown another with the same serial and signers, sees the same bytes
after a long split as after a theft of the replaced keys. A thief can try texts until his wins any fixed order. So a node must either stay apart or let replaced keys take the network back.
Staying apart is cured by one file that both lists sign, and a takeover only by every volunteer. Dropping the two minutes for "until the next serial" would be less code, but would leave
a publisher who forgets the second release open for ever.

**An unsigned file that is cut at the end of a line can pass `check`.** What is left of it is a whole file that somebody may have meant. The loss that matters is that of `min-signatures`, which
then means one. Demanding that key beside several publishers would catch it, but would refuse files that give only `serial` and `publishers`. A file that ends with its floor, as the
runbook's does, was refused at each of its five cuts, and a signed file is refused at any.
