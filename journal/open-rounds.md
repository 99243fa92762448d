# An open round gives no rest

The Go client's streams and `WhenDue` have since stopped counting as they go: see [a stock of rounds](stock.md). So have schedules: see [chained polls](cheaper-votes.md#chained-polls).

## The problem

A seat rests for 19 of its user's rounds. In 0.8 a round counted from when it was dealt. If it was then dropped, the rounds behind it had been dealt too early, and whoever dropped it had to mark them. Four places did so: the driver, the server, the Go client and `WhenDue`, which also dropped some and was "wary" for a minute. A fifth dropped the rest of a bunch. And [a call that overtook one which was then given up](bugs/closed/results-behind-a-dropped-one.md) escaped them all, so it repeated peers early and did not say so.

## The rule

A round gives rest only once it can no longer be dropped. Each holder states how many it has open, and the node takes those off its count:

| Holder | How the node knows |
|---|---|
| The node's own polls | It counts them. |
| The server, between the node's result and the socket | It counts a name's calls. A schedule draws nothing meanwhile. |
| The Go client's calls | `open` in each request. |
| The Go client's streams: a bunch, or a far daemon's round trip | Two bytes in a frame of the pipe, which 0.8 ignores. |
| `WhenDue` | The count travels in the stream's context, beside the misses. |
| Any other caller | `Open`. |

To drop a round now moves it from one count to the other, and spoils nothing. All five copies went, and with them the second kind of report, `Prolong`.

These are 1,200 rounds each among 3,000 played peers. The first column of figures is a study's, of the same load:

| | 0.8.2: early and unmarked; marked rounds; draws a second | Now |
|---|---|---|
| Overlapping calls, a tenth given up | 57; 298; 27 | 1; 7; 34 |
| A schedule whose reader stalls | | 0; 0; 24 |
| `WhenDue`, 2 s ahead, whose reader stalls | | 0; 8; 41 |
| A stall of 1.6 s in `WhenDue`, 3 s ahead | Lost 14 rounds | Loses 5 |

Chance gives about one such seat, by the twins below. The marks are all from the seconds in which the draws follow the first misses.

## Options

| | Why not |
|---|---|
| Hold a result back until those before it are settled | It undoes the point of overlapping calls. |
| End a poll only when its result is delivered | The node does not hear of delivery without one more message for each call. |
| Keep `WhenDue` wary only after a miss | It spares a prompt reader 6 draws a second at 1.5 s ahead, but that reader dials 20 peers a second anyway. And it had a hole: the round that was already asked for when it became wary was neither covered nor marked. |

## What it costs

Each open round costs a usual user one draw a second: 22 to 24 for a voter, where it had 20. A fast user's 32 rounds of seats have room for ten open ones. A node that can make no extra draws, since its link is full, now marks a voter's rounds that would have been independent had none been dropped.

We guessed that the usual 420 seats had room for two open rounds, since seats end while they rest. They have none. A seat must be dealt four times in its 21 s, and one open round makes four rests last just that long. Among 12,000 prefixes, with 5% dead:

| Open rounds | Seats too soon at 20 draws a second | At one more for each |
|---|---|---|
| 0 | 0 | 0 |
| 1 | 5% | 0 |
| 2 | 37% | 0 |
| 6 | 75% | 0 |

Our first claim, 20 seats for each, was rounded down to 20 draws for one open round, and had that 5%. The steps suggest that up to seven open rounds could do with fewer: 21 draws served three or four without a mark. That is left to whoever cuts a voter's cost.

The Go client counts its calls that are under way when it sends one. If that call is delayed until a later one has ended, and the later one's result is then dropped, the count is one short.

## The eight early seats

A tester's record of 0.8.2 had eight seats that came again after 2 to 9 rounds, which no dropped poll explains. They were *twins*: two seats of one host, drawn in one step, which have the same address and expiry. The checker allowed for as many twins as it saw challenges within 200 ms on the wire. But its link lagged by seconds just then, and it saw them further apart.

To show that, we had 0.8.2 mark twins in the parity of `ageMs`, and recorded 180 daemons for 160 s while the link lagged by up to 2.9 s. With the checker's later excuses for lag and pauses taken out, it flagged 66 seats, at every distance from 1 to 19. **All 66 were twins.** With them in, it flagged none of 1.2 million.

We did not give seats a number in the API, since only a checker would read it. `TestEverySeatThatComesAgainEarlyIsCountedTooSoon` checks by the numbers themselves.

## A far stream

One far stream had been seen with a single mark, of which no record was kept. The code that marked far streams is gone. We ran nine readers of the Go client 300 ms from their daemons, among 160, for 130 s: of `Stream`, `WhenDue` and `Polls`, each stalling for 0.6 to 1.9 s after every twelfth round. None had a round marked after its first hundred, where each `Stream` of 0.8.2 had 23. Seats that looked alike grew fewer with distance, as twins do, with no rise just under 20 rounds. Twins are so common among 160 that this would hide a few early seats, so `TestADaemonCountsAsRestOnlyTheRoundsThatItsReaderHasUsed` checks the count exactly.

## Tests

`TestCallsThatOvertakeOnesWhichAreThenGivenUpRepeatNoSeatEarly`, `TestAScheduleThatDropsResultsRepeatsNoSeatEarly`, `TestAReaderOfWhenDueThatStallsMeetsNoSeatEarly`, `TestACallerThatSaysHowManyRoundsItHoldsMeetsNoSeatEarly`, `TestADaemonCountsAsRestOnlyTheRoundsThatItsReaderHasUsed`, `TestAPollIsOpenUntilItsCallerHasTheResult` and `TestEachOpenRoundCostsAUsualUserOneDrawASecond`.
