# A model reader checks the serving rule

A model that had not written the new core read it at 5fd7204, restated why a serving node is fair, and tried to break that: by reading, and with one real node
in a modelled network (`internal/core/siege_test.go`). It had read the design first, so the restatement is independent of the author but not of the idea.

## The argument, from the code

1. A try names a cell of the memory by a secret hash, before anyone is asked. So each remembered prefix is as likely as any other (`view.Ranking`).
2. A slot takes the first tried prefix that signs a fresh challenge. So holders are uniform over the remembered prefixes that answer; call their number L.
   Seats begin on a schedule and last one tenure, and dealing does not look at who holds them. So attackers in A prefixes get at most A / L of the samples.
3. The meter sees those same tries. Memory size times the share that answer estimates L, whatever ghosts the memory holds. Attackers can add only their own A to it.
4. The gate opens when that estimate is significantly over `required`, then drops the view and the tries, and serves only if the new view's own tries agree. It closes when
   they are significantly under, or after 8 s without a step.
5. `required` is never under the floor, two thirds of the network. So A / L is at most 15%, but for the time that it takes to notice a cut.

Lists, seeds, disks and clocks reach only the memory and the usual size. The first can lower L, and the second can raise `required`. Both can only make a node refuse.

The argument needs every seat to come from a counted try, every counted try to be able to give a seat, and nothing about a seat to depend on speed. Most faults were exceptions to one of these.

## What broke

| Fault | Found by | Measured | Outcome |
|---|---|---|---|
| A slow link never proved: the shortest run was all open tries, and said "too few" | ported test | no service in 60 s at a round trip of 2.5 s | settled tries can prove too |
| A first view's second choices were seated as they answered | model | 16% hostile where 10% was due | they have a schedule |
| Polls were pings, while seats need challenges | reading | served over 15 s at 40% of the network | a serving node polls by challenge |
| A visit in a node's first 90 s became its usual size | reading | 200 visit 60 for 30 s: it refuses | the size is the least level through a look |
| After `SetRules`, answers in flight planted prefixes under old keys, for good | reading | 160 prefixes remembered of 150 | the prefix is taken when the answer is checked |
| A saved size of NaN or infinity made `required` so too, and NaN is never "too few" | reading | | such sizes are dropped |
| A tiny memory took all of a newcomer's draws | ported test | a list of 40 bytes drew 32,951 at a third party | few draws until a proof is possible |
| A seed's only list was lost with its audit | ported test | never served | some of its tips are kept |
| A disk whose hosts had moved, among nodes that send plain lists | ported test | no service in 60 s | new places count as news |
| A network that doubled during a split was not crawled before serving | ported test | first views 18% hostile | a long absence starts a crawl |

Wrong guess: a new prefix took seats that no try had counted, so leaving and returning looked profitable. The best attack tried got 3.8% for a tenth of the prefixes.
A new prefix now takes one seat at most, which is easier to argue.

## What stays

- A family's floor promises 15% only against attackers in a tenth of that family. Silence can put a floor of half the whole in force, so attackers who are a newcomer's
  only seeds, and all in one family, could reach 30%. This was found by reading, and not run.
- Prefixes that share one key each count as live, but a round takes one of them.
- A visit that lasts over half of a node's life so far can't be told from growth. Two such cases (40 visit 60 for a node's first 2 minutes; for 10 minutes from its third)
  make it refuse afterwards, and were taken out of `TestVisitStopsNobody`.
- In a slow eclipse the last minutes before the refusal are over 15%: up to 17.9% in one minute's samples. Over the whole eclipse attackers are due under 15%.
- Noticing has a tail. A cut to three quarters of the floor, in a memory with many ghosts, was still served after 15 s in 2 of about 550 seeds of the property test.
- 200 proven pulls a second buy 22% of the bytes that they send. At 20 a second a node sends under 400 bytes a sample.

## Switching each mechanism off

Each of 105 mechanisms was switched off alone, in a scratch copy, at about 9a4dc24. About a third passed the first tests unnoticed, and most of those got a test of their own.
3 still have none:

| Mechanism | Without it |
|---|---|
| Scouts | 16 joins at 9,000 prefixes: 5.2 s either way among liars, 6.7 s for 6.4 among silent attackers, 16.6 s for 13.8 among nodes that send plain lists |
| The list of lost hosts standing still while cut off | Nothing seen: the memory keeps its proven hosts then anyway |
| The address vote counting only ballots from after an eclipse | Liars won in none of the eclipses tried |

In the same joins, gleaning brought a node from 98.4% to 99.4% of the prefixes (plain lists). The miss that an audit allows saved 4.7 s among silent attackers.
Holding buckets for a pull under way saved 30 to 40% of the pulls for slices, and cost 0.3 to 1 s.

| Switched off | A test that fails |
|---|---|
| the proof | `reach.TestGhostsNeitherMakeUpTheFloorNorHideIt` |
| waiting while the memory grows | `reach.TestProgressCanOnlyDelay` |
| the bound on that wait | `reach.TestProgressCanOnlyDelay` |
| bearing out | `reach.TestGhostsNeitherMakeUpTheFloorNorHideIt` |
| discarding earlier tries | `reach.TestGhostsNeitherMakeUpTheFloorNorHideIt` |
| ignoring answers to discarded tries | `reach.TestAnswersToEarlierTriesDoNotCountForANewView` |
| lapse after a stall | `reach.TestProofLapsesInAStall` |
| lapse between steps | `reach.TestProofLapsesInAStall` |
| proving polls | `reach.TestPollsHastenAProof` |
| the limit on doubt polls | `reach.TestPollsAreFewWhileADoubtLastsAndNoneWithoutOne` |
| patience | `reach.TestSlowAnswersAreNoCut` |
| the allowance for short runs | `reach.TestNoiseStopsNobody` |
| the usual size | `reach.TestUsualSizeRisesInHoursAndFadesInDays` |
| the fading peak | `reach.TestUsualSizeRisesInHoursAndFadesInDays` |
| reset by a lower floor | `reach.TestOnlyALowerFloorStartsTheUsualSizeAfresh` |
| no lesser floor by silence | `reach.TestFamilyFloorIsInForceOnlyWhileTheOtherFamilyFails` |
| a fresh view after the proof | `core.TestHostileSeedsAloneNeverMakeANodeServe` |
| announcing after a heal | `core.TestNodeSaysThatItIsNewWhenPeersMayHaveForgottenIt` |
| no address vote among attackers | `core.TestVotesFromAnEclipseAreNotCounted` |
| address vote at half the floor | `core.TestAddressIsLearntAtHalfTheFloor` |
| quiet start behind a NAT | `core.TestNodeBehindNATLeavesStrangersUncalledAtFirst` |
| signing only for its own address | `core.TestNodeSignsOnlyForItsOwnAddress` |
| cookies on pushes | `core.TestCookieProvesOneAddressForAFewMinutes` |
| only the subject announces | `core.TestNobodyCanHaveAnothersAddressAnnounced` |
| a free place in each saved prefix | `core.TestSavedPrefixHasRoomForAHostThatIsNew` |
| waiting for a view to fill | `core.TestFirstViewWaitsForSlowPeers` |
| the longer wait for an empty view | `core.TestFirstViewWaitsForSlowPeers` |
| seating on schedule | `core.TestHandshakesComeAtAnEvenPace` |
| staggered first tenures | `core.TestHandshakesComeAtAnEvenPace` |
| the bound on tries | `core.TestSilenceDoesNotMakeANodeWorkHarder` |
| hedging | `core.TestDeadNeighboursDoNotHoldUpARestart` |
| insisting on challenges | `core.TestFirstSaveOnAPoorLinkKeepsTheMemory` |
| keeping proven hosts while cut off | `core.TestCutOffNodeKeepsItsMemory` |
| declining | `core.TestPeersThatDeclineDoNotCount` |
| proving a drawn host | `core.TestCutOffNodeKeepsItsMemory` |
| the age limit | `view.TestTooFewStaleOrTwinPeersAreRefused` |
| offering slots to a new prefix | `core.TestNewPrefixIsOfferedOneSeatAtOnce` |
| no offer to a seated prefix | `core.TestPrefixThatStillHoldsASeatIsNotNew` |
| seat contests | `core.TestContestsSpreadACrowdsSamplesButGainItNone` |
| contests stay within a prefix | `view.TestInvitationIsOnlyForTheSeatAsItWas` |
| invitations end with the tenure | `view.TestInvitationIsOnlyForTheSeatAsItWas` |
| turns a view apart | `core.TestAnyTwentyRoundsAreAsVariedAsIndependentDraws` |
| scattering turns | `core.TestRoundIsNoCopyOfAnEarlierOne` |
| wide scatter for fast clients | `core.TestAnotherClientDoesNotMakeRoundsRepeat` |
| a cursor for each client | `core.TestAnotherClientDoesNotMakeRoundsRepeat` |
| no key twice in a round | `view.TestTooFewStaleOrTwinPeersAreRefused` |
| signatures | `core.TestOnlyTheRightAnswerVerifies` |
| never its own key | `core.TestNodesThatShareAKeyAreDealtOnceAndReportIt` |
| replies only from the address asked | `core.TestOnlyTheRightAnswerVerifies` |
| no early retry when replies are late | `core.TestSlowRepliesAreNotRetriedEarly` |
| a longer last wait | `core.TestFirstSaveOnAPoorLinkKeepsTheMemory` |
| retrying with a cookie | `core.TestNewcomerJoinsAmongPeersThatAllDemandACookie` |
| one such retry | `core.TestNothingStaysWedgedAfterChaos` |
| no list without a cookie | `core.TestCookieProvesOneAddressForAFewMinutes` |
| one signature for a step | `core.TestOneSignatureAnswersAStepsChallenges` |
| audits | `core.TestAuditsKeepGhostsAndPoisonOutOfTheMemory` |
| tips held to their slice | `core.TestTipsOutsideTheSliceAreDropped` |
| skipping tips of a silent family | `core.TestFamilyThatLeadsNowhereDoesNotSlowAJoin` |
| probing a silent family | `core.TestNodeThatLosesAFamilyServesFromTheOther` |
| probing contested places | `core.TestLiveHostGetsIntoAPrefixThatIsFullOfDeadOnes` |
| gossip | `core.TestObserverHearsOfFairDrawsAndOfPrefixesThatAreReallyNew` |
| recalling lost hosts | `core.TestForgottenSideIsFoundAgainWithoutASeed` |
| leads | `core.TestJoiningAFullSizeNetworkIsQuickAndCheap` |
| gleaning | `core.TestLastPrefixesAreGleanedWithinAMinute` |
| thin slices leave buckets open | `core.TestJoiningAFullSizeNetworkIsQuickAndCheap` |
| news reopens the crawl | `core.TestNodeThatServesCrawlsAgainWhenTheNetworkDoubles` |
| holding buckets for a pull under way | `core.TestEachSliceIsFetchedAboutOnce` |
| asking callers to announce when stuck | `core.TestNodeThatLostItsDiskIsLedOutByThoseWhoDrawIt` |
| relaying callers | `core.TestSubnetIsRelayedAFewTimesHoweverManyOfItsHostsCall` |
| rationing lists | `core.TestCallerOverItsQuotaIsStillToldOfSomePeers` |
| turns at a whole list | `core.TestNewcomersGetWholeListsUnderAFloodOfPulls` |
| asking seeds often while in need | `core.TestHostileSeedsAloneNeverMakeANodeServe` |
| two thirds of the address vote | `core.TestNodeBehindNATSamplesButIsNotAdvertised` |
| announcing a new address | `core.TestNodeSaysThatItIsNewWhenPeersMayHaveForgottenIt` |
| the stranger test | `core.TestNodeBehindNATSamplesButIsNotAdvertised` |
| two filters of contacts | `core.TestCallBackIsNeverTakenForAStranger` |
| announcing by introduction | `core.TestAdvertisedAddressIsSampledHoweverPacketsLeave` |
| announcing after a lease | `core.TestNodeSaysThatItIsNewWhenPeersMayHaveForgottenIt` |
| rationing introductions | `core.TestIntroductionsSendAThirdPartyAlmostNothing` |
| ranked places | `pool.TestWhatAPrefixKeepsDoesNotDependOnWhoIsHeardMost` |
| listing only confirmed prefixes | `pool.TestPrefixIsListedOnceItIsConfirmed` |
| only lasting sizes count | `reach.TestUsualSizeRisesInHoursAndFadesInDays` |
| polling by challenge | `core.TestPeersThatAnswerOnlyPingsDoNotCount` |
| one slot for a new prefix | `core.TestNewPrefixIsOfferedOneSeatAtOnce` |
| passing the turn of a twin | `core.TestRoundsOfASmallNetworkRepeatNoMoreThanIndependentOnes` |
| slices only from mature nodes | `core.TestYoungNodeTellsOfItsLatestFindsAndSendsNoSlice` |
| latest finds for a crawl | `core.TestYoungNodeTellsOfItsLatestFindsAndSendsNoSlice` |
| keeping part of a last list | `core.TestOneListFromASeedIsEnough` |
| new places as news | `core.TestOldDiskIsRenewedBeforeServing` |
| scaling the usual size | `core.TestNewRulesConvertTheUsualSize` |
| crawling again after a long absence | `core.TestNetworkThatGrewDuringALongSplitIsLearntBeforeServing` |
| a whole tenure for the late | `core.TestLatePeerStillGetsAWholeTenure` |
| a schedule for second choices | `core.TestGhostsLetNoSpeedIntoAFirstView` |
| few draws from a tiny memory | `core.TestNamedThirdPartyGetsNoFullSizePackets` |
| doubt polls | `reach.TestPollsAreFewWhileADoubtLastsAndNoneWithoutOne` |
| more polls among ghosts | `reach.TestGhostsDoNotHideACutForLong` |
| quotas by prefix | `core.TestChallengeFloodLeavesANodeSampled` |
| asking callers of rare rank | `core.TestSomeCallersOfACrowdAreAskedToAnnounceThemselves` |
| no pushes in a cold start | `core.TestOnlyANodeThatHasSettledAsksNewcomersToAnnounceThemselves` |
| following callers when stuck | `core.TestNodeThatLostItsDiskIsLedOutByThoseWhoDrawIt` |
| turns at being relayed | `core.TestSubnetIsRelayedAFewTimesHoweverManyOfItsHostsCall` |
| one miss allowed in an audit | `core.TestEachSliceIsFetchedAboutOnce` |

## A second reading, at a087076

A model reader that wrote none of the core read `reach`, `view`, `core` and `learn`, and this time before any document. It read the code's comments.

1. A try picks a remembered prefix by a secret seed, before anyone is asked. Talking more, or having more hosts, makes no prefix likelier.
2. A slot takes the first tried prefix that signs a challenge, on a schedule and for one tenure. Dealing ignores who holds it.
3. So holders are uniform over the L remembered prefixes that answer, and attackers in A of them get A / L.
4. The memory's size times the share of tries that answer estimates L. Ghosts add noise and no bias, and attackers can add only their own A.
5. `required` is the floor, two thirds of the network, or two thirds of the size that the node has lastingly seen if that is more.
6. The proof is a run of tries significantly over `required`. The node then drops its view and its tries, and draws afresh: at once at 92% reach, or else after a wait of up to 8 s.
7. A prefix that enters the memory later is offered each slot with the chance that it would have won it, so the view stays uniform.
8. The node serves when the wait is over, the slow answers have had their time, and the new tries also meet `required`.
9. It stops when tries are significantly under `required`, or after 8 s without a step. So A / L is at most 0.1 / (2/3) = 15%, but for noise and the time to notice.
10. Seeds, lists, disks, clocks and flags reach only the memory, the wait and the usual size, and the floor stands under all three.

Line 7 is the one place where a seat comes from no counted try, and it is where the rule broke.

| Attack | Measured in the modelled network | Outcome |
|---|---|---|
| **While a view fills, decline one seat, be forgotten, and return for several**, holding back the other answers | First views 20%, 27% and 23% hostile at 40, 100 and 200 prefixes. 18e30c7 was not affected | Mended; `TestLeavingAndReturningGainsNothingInAFirstView` |
| **A disk of 18,000 ghosts beside 1,000 prefixes, under the floor.** The gate tests for ever, and a few answers could bear luck out | Of 10 nodes, 6 served within 5 minutes at 0.85 of the floor, and 1 at 0.70. At 18e30c7, 3 and 1 | A view needs 60 answers (8971d96): 3 and 0 |
| No ghosts but the blocked prefixes, just under the floor | None of 30 served at 0.92 of it, and 5 at 0.97 (3 at 8971d96) | Stays: that is 15.5% |
| Answer invitations last, so as to have the last word on a slot | At most 10.7% hostile | Held |
| Name dead hosts in honest prefixes twice, behind bait, so that the node's slices list them | At most 3% dead after 30 minutes | Held |
| Every lie, and 72 to 90% of the network in reach | The first stated reach is within 0.02 on average; the highest in a minute is 0.06 over | Held |
| A disk of ghosts, so that the node never serves | 1,000 live among 18,000: 10 s. 100 among 18,000: 44 s | Held. With the 60 answers, 22 s and 6 minutes |

Wrong guess: the reader first advised one slot for every new prefix, and 8971d96 has that. It stops the attack, but a memory that doubles to 100 prefixes during the wait then gives a first view that is 18% hostile, for 10%.
No test had shown what the several slots were for.

### Switching the new mechanisms off

Each was switched off alone. "New" marks a test that was written for it. Every one bought something, the three that had no test above included.

| Switched off | A test that fails | Without it |
|---|---|---|
| drawing during the wait; waiting on while it fills | `reach.TestNodeThatReachesNearlyAllDrawsItsViewDuringTheWait` | |
| doing so only at 92% | `reach.TestProgressCanOnlyDelay` | |
| offers while filling; several slots; `Behind` | `core.TestFirstViewFollowsAMemoryThatGrowsDuringTheWait`, new | First views 19 to 20% hostile, for 9 to 11% |
| a search's guest | `view.TestInvitationIsOnlyForTheSeatAsItWas`, new cases | Little in first views (0.5 points at most). A new prefix would lose the eighth of its seats that are being reseeded |
| the short window of the estimate | `reach.TestEstimateIsQuickWhenNearlyAllAnswer`, new | |
| the long one | `reach.TestEstimateTakesMoreTriesAmongGhosts`, new | |
| open tries in the estimate | `reach.TestNodeThatReachesNearlyAllDrawsItsViewDuringTheWait` | |
| `staying` | `reach.TestLagDoesNotMakeAVisitLast`, new | A visit of 37 s becomes the usual size |
| `Filled`: its wait, its longer wait, its shorter one, and counting only the new view's slots | `core.TestFirstViewWaitsOnlyAsLongAsItsAnswersAreMissing`, new | |
| saying what is known; counting only live hosts in that | `core.TestPullSaysHowManyLivePrefixesItsSenderKnows`, new | |
| heeding it | `core.TestOnlyACallerThatIsFarBehindGetsASlice` | |
| listing from audited lists; not from slices | `core.TestAuditedListIsPassedOnOnlyIfItIsFirstHand`, new | |
| not from lists with little news | `core.TestHearsayIsNotPassedOn` | |
| one ping for such a list | `core.TestListWithLittleNewsIsNotTakenUnchecked` | |
| a young node's slice leaves its buckets open | `core.TestSlicesOfYoungNodesDoNotEndACrawl`, new | With half a floor it serves knowing 50 to 59% |
| scouts | `core.TestSeedsSliceGivesLeadsForTheWholeMemory`, new | Nine tenths of 9,000 prefixes take 3.75 s, for 2.75 |
| the lost list standing still | `core.TestLiarsCannotWipeOutWhomACutOffNodeHasLost`, new | Liars' ghosts replace the other side, and one node of three had not healed after a minute |
| no ballots from before the draws were fair | `core.TestVotesFromAnEclipseAreNotCounted`, new case | The liars' address wins when a sixth of the network stays away, since the old view is then kept |
| no ballots younger than 1.5 s | `core.TestVoteWaitsForTheSlowerAnswers`, new | Attackers in a fifth of the prefixes win in a new view |
