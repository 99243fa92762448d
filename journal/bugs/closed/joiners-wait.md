# Joiners wait for holders who are too few to prove their block

Fixed by [finality with certificates](../../finality.md). Found by the developer who fixed [returners-chance-fork](returners-chance-fork.md), as the price of that fix and of [joiners-few-founders](joiners-few-founders.md).

`TestTwoLyingSignersNeitherForkNorHaltTheChain/joiners-wait` has the case. What follows describes dc743fb, whose rules, flags and tests are gone.

## How it showed

In tests. The joiners finalise nothing and log why. If they are over a quarter of the network, the chain halts.

- New validators hear no more holders than liars could be: 12 founders among 122, or 22 among 272.
- After an outage, some call a block final that the others lack. They are too few to prove it, and with the silent they are 16 or more. In a large network one liar can do that after each outage of the whole chain. A running chain is not affected.

An AS counts as one prefix toward a proof, and as all its ranges toward a doubt. A joiner does not forget a claim whose maker has gone, until it restarts.

## Cause

Votes can't tell. 12 founders among 110 joiners give just the votes of 12 liars among 110 joiners whose founders are away. A rule that follows them in the first network forks the second. Blocks carry no proof of finality, and any key may make one, so their content tells nothing either. The same holds for a part of a rest and liars after a restart. To refute this, name a vote or block that the honest few can give and liars can't.

The liar's halt is new in this release. b4fec10 had no joiners, and 0fcc0b2 ignored claims that were as few as liars. Both went on, and so forked where the claim was true. One honest survivor of a rest gives just the liar's vote, so no rule waits for the one and not for the other. Giving up on a block that does not come would not help, since a liar can make a rival and send it.

Signed votes as a proof of finality were weighed, and not built. A claimant would show 15 votes for its block, from keys that the joiner knew in 15 prefixes, and a claim without them would be ignored.

- It trades this halt for a fork. The 12 founders have only keys that no new validator knows. A rest may have finalised with validators that came after the crowd went, and b4fec10 keeps no votes. Each true claim of theirs would be ignored.
- If unknown keys counted, one liar would make 15. A signature shows a key, and only the poller's own challenge shows an address.
- Liars in a tenth of 150 prefixes have 15 known keys, and that is about the size at which one liar can hold a chain now.

A tester tried to refute this by reading, and could not. A vote from a seed's address is one that other liars can't give, but the threat model lets attackers be all the seeds, so that is `-trust` by another name.

## Fix

`-trust KEY`, which the log names. A joiner then believes that validator in place of a count of prefixes, and waits while it is away. Before, the first case could be ended only by `-launch`, which can fork, and a rival that 17% of a large network called final by nothing that was tried.

## Test

`TestJoinersWaitForHoldersWhoAreTooFewToProveTheirBlock` shows the wait. `TestFewFoundersLeadACrowdThatTrustsOneOfThem` and `TestWhereVotesCannotTellAJoinerWaitsUntilItsOperatorNamesAValidator` end it.

## Cost

A crowd of 250 that joined 22 founders went on by itself, since 21 prefixes counted as proof. Liars can hold as many there, so it now waits. A joiner that trusts one validator of thousands hears it about once in some minutes.
