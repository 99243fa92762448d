# More tests and judges asked for less after they had failed

Fixed. Found by the project's own readings. Each is put back, or is now an expected failure, or was wrong for the reason given.

| | What it had given up | Now |
|---|---|---|
| K106 | `a poll is a round` excused `expired` over any freeze | Only if the poll was open for 1.7 s, which is when the product may say so. A planted one in a brief freeze fails |
| | `votes are true` allows a reply until the next `SetReply` returns, and a lease counts from the return | The old checks were wrong. A call takes effect at some moment before it returns, and a frozen daemon can't know of it sooner. For a call of under 0.25 s the first is stricter than it was |
| K112 | 65 and 100 challenges a second with a third dead became 75 and 110 | The old bounds are back for the median of 21 minutes, beside the wider ones for one minute. One minute can't keep them: it broke them on 11 and 8 of 30 streams |
| | 26 became 27 with a tenth missed | It stays. That is the price of [the margin](../../dealing-margins.md) without which the same test's bound on early seats failed on half of the streams |
| | Two measurements became longer | They stay. The limits are the same, and a longer mean hides no bias. The one of small networks also passes at its old length |
| K113 | `meet` drew 20 times a second for 20 s | 10 s again, and one meeting where the node takes what it is given. One that refuses a file tries one random way at each meeting, so that a liar buys little work. Those two cases still draw often |
| K114 | Five cases of far peers | One is back, as [an expected failure](k71-old-far-peers.md) |
| | The conversion of the usual size | [An expected failure](first-map-halts-unconfirmed.md) |
| | The test against a leap to the last serial | It tested a means. The harm was that no file could follow, and `TestAChangeOfKeysReachesANodeWithTheLastSerial` holds that one can |
| K115 | Two tests kept their limit on any two seeds of three | The scenario's own seed must keep it again, and so must one of the others |
| | Eight pooled runs bounded no single one | Each has a bound of 3%, and their mean the old 1.5%. Over 30 streams one run has a mean of -0.1% and a deviation of 0.7, so 3 failed the old bound by luck |
| | Four hours for one | Already put back |
| K116 | The model of priorities takes 2% of a core for a called node | It stays. 0.8% was measured, and nodes that each wanted a whole core would be an overloaded host, which the report shows |
| | At most 64 open polls | It stays. A sound daemon has 15 open, so the bound acts only after 3 s without any reply |
| | Greedy clients stop at 100 rounds a second | The old plan was invalid, since the product refuses a faster stream |
| | `real-faults-16.toml` destroys no seed | It needs 16 machines, so it is unchanged. `TestNodesOutliveTheirOneSeed` and the audit's trial `seeds` lose a seed for good |
| K117 | Two visits | Both are back, under a confirmed floor. Without one [no rule can serve](k19-passing-crowd.md) |
| | 40 s for 15 | Already put back |
| | No test of an audit that never ends, or of a router's old address | `TestEveryAuditEnds` and `TestNewAddressIsSampledThoughTheOldOneStillReceives`. Both passed at once |
| | No misuse must get in against endless dials | That was the old test's set-up, and no promise. An honest newcomer still must |
| K143 | Any count of results from one up | Already exact again. Two counts are lower than at first, since a server can't tell at which of its last results a reader hung up. Counting fewer only makes the node draw more |
| K144 | `votes arrive` left out polls with a quorum | They have the same 98.6%, apart from the others. A vote that was not awaited is missing if the poll had been open for 500 ms. Two planted faults fail; no real record has been judged so yet |
| | Under `drip` and `flicker` the ideal sampler lost all hostile prefixes | It loses as many as the attackers' recent share says are hidden. Among 125 nodes, rounds had seemed to hold 110.6% and 106.7% of its prefixes, against a bound of 98%. They now hold 100.2% and 101.2% |
| | No verdict on independence under 100 prefixes | There never was one: 20 rounds then hold nearly every prefix, however they are dealt. The core's tests bound the overlap among 24, 30 and 60 |
