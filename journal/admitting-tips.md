# Which hearsay enters the memory

## Problem

A newcomer can't verify 12,000 prefixes before it serves, so the memory must take hearsay. Dead addresses waste challenges, and enough of them in a prefix push out its
only live host, which raises the attackers' share.

## Options

**A room for each crawl, keeping the best.** A crawl's fairness follows from its count of live prefixes alone, which is a neat proof. Not built: eight rooms are some
3 MB for each joining node, which no cold start of 50,000 could be simulated with, and eight honest seeds would cost eight full crawls.

**Six pings for a reply with much news, and a free pass for one with little** (`06497ef`). It held against every attacker that had been written from the list of traps.
An independent reader broke it within ten minutes: replies with just under a tenth of news went in unchecked, about 1,000 dead entries a second. The memory doubled, and 33 of
about 50 victims refused. Even untuned liars left the early nodes of a 10,000-node cold start with 7,200 prefixes remembered, of 5,026 live (90th percentile).

**Audit all that a crawl brings, one ping for each 32 new tips, prefixes and hosts apart** (`428cfa9`). That percentile fell to 4,970. Retuned, the attack still got
32 ghosts into each reply, because the one silence that a large audit forgives could be the only ping of its kind. `178007b` asks at least two of each kind.

**One to three pings of each kind, the first alone, and a bait vouches once** (`ec24700`, chosen). Most lies fail on the first ping, which now goes out twice, not four times. Fewer pings are enough because a list
that passes gives its baits away. That holds only if the last tip to answer is still news when it does; otherwise what is left of the list is audited again. With the single crawl, pings in a cold start
fell from 380 a second to 35.

**No audits** (`PEERSAMPLE_WITHOUT=audit` at `0eec70d`): 51 challenges a second against 26, and later joins of up to 24 s against 14, with ghosts and poison at 10,000 nodes.
Fairness was the same there, because those liars did not aim at the crawl.

Steady gossip is rationed rather than audited: 8 new prefixes, 24 new hosts and 48 replacements a reply. Attackers write a tenth of it, so that is under one ghost a
second, against 20 draws that clear them. With replacements unlimited, `sly` cost 49 challenges a second at 5,000 nodes; with the ration, 26.

## Wrong guesses

- That a small allowance is harmless. It is, when the attacker's share of replies is bounded. In a crawl the attacker picks whom we ask next.
- That the frontier could take any tip. Ghosts in it stalled waves for 3.5 s each, and cold starts under liars took 62–77 s. Taking it from audited replies gave 44 s (`579dc6d`).
- That memory size says anything. Only draws show what is live, so a serving node now believes in a larger network only when they agree.

## Left

A prefix full of unproven hosts takes a new one only after it answers a ping, two a second. Poison aimed at one lone node can therefore delay, though not prevent, a newcomer's learning of it.
