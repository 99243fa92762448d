# Seeded tests that failed on a bare reroll

One random number more or less in `core.New` gives every seeded test other draws. Each change of the protocol does that, and in 0.9.3 several tests failed by it. This follows [the tests on other seeds](seeded-tests.md).

## Method

An overlay (`go test -overlay`) mixed a number from the environment into each core's entropy, and into the seed of the learner's rig. Unlike `-reseed`, that leaves the modelled networks as they are. Each test ran in a process of its own, on 0.9.2 (866133e4) or on the newest code, and on both where a rate was in doubt.

## The product's

| Test | Rerolls failed | Cause |
|---|---|---|
| `TestNewcomerThatIsToldOfALossPassesOverNobody` | 7 of 20 | Fixed: [tries from a half-learnt memory delayed a start](bugs/closed/half-learnt-tries-delay-a-start.md) |
| `TestAttackersWhoAnswerLateDoNotPassForAFullRouter` | 2 of 20 | Fixed: [chance passed for a full router](bugs/closed/chance-passes-for-a-full-router.md) |
| `TestAnAddressThatLiarsKeepNamingGetsOnlyARarePing` | 2 of 100 | Fixed: [two silent hosts shared a place](bugs/open/k25-third-party.md#fix), and one was pinged without limit |
| `TestThinLinkTellsABearableLossFromACut` | 4 of 20 | Open: [a loss that just fills a thin link](bugs/open/loss-fills-a-thin-link.md) |
| `TestNodeBehindASmallRouterOrAThinLinkServesNoLessForDrawingByNeed` | 2 of 4 | Open: [a router near the floor](bugs/open/router-outlasts-loss.md#near-the-floor) |
| `TestSecondsOfDroppedNewFlowsCostUnderAMinute` | 4 of 24 | Open: [a false alarm](bugs/open/router-outlasts-loss.md#a-false-alarm) |
| `TestNodeKeepsToItsPacketsAtAnyDepth` | 3 of 12 | Open: [a pressed node is loud](bugs/open/loud-in-a-loss.md) |
| `TestRoundsAreIndependentHoweverTheyAreAsked` | 7 of 16 | Open: [a burst among the dead](bugs/open/k79-dependent-after-a-jump.md) |

`TestTheHostsThatACrowdKeptOutAreKnownAMinuteAfterItLeaves` passed on 20 of 20 after [cheap heals](cheap-heals.md).

## The tests'

[The changed tests](changed-tests/rerolls.md) have each cause, and what was broken to see that the test still guards it.

## How far the search went

| Tests | Rerolls |
|---|---|
| `learn`, whole | 40 |
| The 288 of `core` that take under a second | 7 or 8 |
| Its 145 that take up to 8 s | 2 to 4 |
| Its 39 slower ones | One at most, but for those named here |
| `lab/sim`, and the other packages | None |

So a test that fails on one reroll in ten may well be left. `TestAHaltedNodeAdvisesARightFloorOrNoneWheneverACrowdLeaves` failed once, with a silent provider: its last census still declined to advise, [as has been seen before](seeded-tests.md#the-last-six-seeds). That case then passed on 24 rerolls, here and in 0.9.2. It was not traced, and is unchanged.
