# What can be saved without changing a packet

A sampler gained an eighth, and every daemon three tenths of its memory. A voter gained nothing, and pays for the memory. **Of seven targets, one is met.**

## Problem

At dc743fb the flooded daemon took 1.5 times what b4fec10 did. A study found three fixes to blame: the pacing of streams (11 µs a sample), a signature for each challenge (3 to 6), and counting prefixes at each save (2 to 3). The dealing, the users and the quotas were redesigned after that, and nobody had measured what they cost.

## Where each target stands

Figures are shares of dc743fb's, with its own client, in the same minutes. *Before* is 563f0787, which has the redesigns. Each figure is one run of three or four daemons a build, for 30 or 60 s, on three cores of a busy machine. Differences under 0.04 are noise.

| | Must | Before | Now | What only the protocol can gain, by the study |
|---|---|---|---|---|
| Sampler under the lab's flood | 0.70 | 0.90†, 0.97, 1.01 | 0.88, 0.88 | One signature for a step's challenges: times 0.9. That still misses |
| Sampler under a flood of challenges | 0.55 | 0.97†, 0.96 | 0.93, 0.95 | The same: times 0.55 |
| Voter at 4 rounds a second | 0.70 | 1.00†, 1.01, 1.04, 1.02 | **1.06, 1.04** | Sealed votes: times 0.74 to 0.80 |
| Voter at 20 | 0.90 | 1.07†, 1.05 | **1.09** | Sealed votes: times 0.57 |
| The library, of 1accaed's, in `versus -nodes 300` | 1.0 | 1.34, and dc743fb 1.07 | Unchanged code | One signature for many, and keys that are remembered |
| A voter's bytes | 0.85 | 0.99 to 1.01 | 0.99 to 1.00 | Sealed votes and an unpadded Pull: 0.70 to 0.86 |
| A daemon's own memory | 0.75 | 1.02 to 1.09 | **0.69 to 0.73** | Without the verifier's garbage, `GOGC=50` costs 2%, and gives 0.65 |

† Built without cgo, unlike the build beside it.

    bin/steady -daemons 4 -duration 60s [-kind challenge | -use vote -flood 0 [-rounds 20]] old=OLD new=NEW

`steady` contains the Go client, so each sampler's row took two copies of it at once, one with each client. Its flood of challenges has no fresh keys, which today's packets do not carry. No run left an honest request unanswered, and voters got at least 99.98% of their votes, in the same time as before.

## What the redesigns cost

Nothing was found that could be taken back.

- **Independent rounds take draws.** At 20 rounds a second a node draws 30 times a second, not 20. Among few prefixes it also draws for the picks that repeat one: `versus` sent 0.62 packets a sample for 0.58, and took 1.11 times dc743fb's time. With `-nodes 300`, which is 50 prefixes, that was 0.74 packets and 1.25 times. A second seed there overloaded the cores, and both builds fell short of 80 samples a second.
- **A voter at four rounds** took 1 to 4% more in each of three runs. The cause was not found.
- **Saves** no longer count prefixes, since a map no longer converts the usual size. What is left does not show in a profile of a minute.
- **Pings** have not grown in samplers, though one lone daemon sent 17 a second beside 4. Over eight pairs of runs the means were 4.8 to 8.5, against 5.5 to 10.5. Voters sent up to 3 more.

## Each change by itself

One run, of the flooded sampler and of the voter at four rounds. Each row adds to the one above.

| | Sampler: µs; switches a second | Voter: µs; switches | Own MiB: sampler; voter |
|---|---|---|---|
| dc743fb | 42.9; 10.9 | 152; 59 | 11.6; 12.1 |
| Before | 41.6; 10.9 | 154; 59 | 12.0; 12.7 |
| The client asks for a bunch | 37.6; 8.7 | | |
| The daemon sends it in one write | 36.5; 7.7 | | |
| Fewer timers in a pipe | 35.5; 5.9 | 156; 59 | |
| `GOGC=100` | 36.0; 6.1 | 157; 61 | 8.8; 9.6 |
| `GOGC=50` | 38.3; 6.7 | 164; 64 | 7.6; 7.9 |

The first gain is the client's, so a daemon of dc743fb has it too: 38.5 µs.

### Asking for a bunch

Pacing made the client ask for each round, so the daemon woke for each, and not once for three. Now a near reader that is left waiting for a bunch asks for all of it, at the moment when it is to be drawn. To ask sooner would wake the daemon twice. A slow reader is never left waiting, so it still asks singly.

A reader can stall just after it has asked. The study's patch gave the unread rounds back, but [misses are now only counted](stated-users.md#misses), and the bunch's last round was dealt as if the reader would use those before it. So a reader that misses one round of a bunch drops the rest, and reports them before it asks again. Every round that it uses was then dealt for the very place in which it is used (`TestAReaderThatStallsInABunchUsesOnlyRoundsThatWereDealtForTheirPlace`).

Real daemons among 1,000 prefixes, a second ahead, for 175 s each. *Met* is the prefixes in 20 rounds in a row, as a share of independent draws. The promise is 0.98.

| Reader | Met: asking singly; by the bunch | Rounds that it got |
|---|---|---|
| Prompt | 1.003; 1.002 | 705; 705 |
| 350 ms a round | 0.998; 0.996 | 510; 518 |
| 800 ms a round | 0.995; 1.002 | 224; 227 |
| 2 s at every tenth | 0.996; 0.990 | 550; 560 |
| 1.4 s at every fifth | 1.004; 1.000 | 635; 645 |
| 1.6 s at every seventh | 0.997; 1.001 | 623; **567** |
| `WhenDue`, 2 s at every tenth | 0.993; 0.990 | 420; 427 |
| `WhenDue`, 350 ms a round | 0.989; 0.996 | 502; 514 |

The price: a stall beyond the look-ahead can cost the rest of a bunch, which at four rounds a second is one round more. A round comes 0.3 ms later. A refusal is heard within 0.75 s, as at b4fec10, where pacing had made that 0.5.

The first form timed each request from the last round's arrival. With a daemon whose wall clock is ahead, each round trip would then have put off all later bunches. That was found by reading.

### Timers

A pipe set a timer of a second for each frame, and another for each wait for its reader. They never fired. Now the first is set only if the frame must wait, and the second for when the reader could first count as hung. That saved a sampler 1.8 switches a second, probably of the runtime's monitor thread, which sleeps until the earliest timer that it has seen.

### Memory

The live heap is about 2.3 MiB, and its largest part, the census, is 0.4. The rest of the 12 MiB was the runtime's own 3, and the collector's slack at `GOGC=200`. So there was nothing worth shrinking but the slack.

| A voter at 20 rounds | 200 | 100 | **75** |
|---|---|---|---|
| Own memory, as a share of dc743fb's | 1.07 | 0.79 | **0.72** |
| Processor | 1.05 | 1.06 | **1.09** |

75 is the largest of these that meets the target. **100 is the better buy,** and would need no code: the last MiB costs up to 3% of the processor. A host that is short of cores can set `GOGC`. Two thirds of a voter's garbage are tables that the verifier's library allocates for each batch, so sealed votes would remove most of that price.

*Own* is the anonymous resident memory, which `steady` now prints. Among 70 samplers, half of each build, it was 8.3 MiB against 11.9.

## What lost

| Tried | Result |
|---|---|
| A schedule keeps its encoder, as a stream does | It would save 7% of a voter's garbage, by the heap profile. It is in the voter's row for timers above, with no gain. Not committed |
| Dropping the timers of a schedule's places, and of idle pipes | Not built. They guard against stuck clients, and all of the API and the scheduling is about a tenth of a voter's profile |
| Gathering by demand | Not built. A node that gathers for 83 ms also reads its own votes 26 ms later on average, where 10 are allowed, and the study's median poll went from 360 to 408 ms. By arithmetic 45 ms would just fit, for about 5% of the mean voter. That would spend the whole allowance before the protocol is chosen |

A voter's profile: signing 21%, verifying 21%, the socket 16%, the scheduler and its sleeps 12%. The wrong guess was that the API's timers matter to a voter as they do to a sampler. It wakes 59 times a second anyway.

## A second reading

This covers asking for a bunch. The change altered no test.

**Found:** a client that was paused could yield the rest of its bunch long overdue, though the node had begun to refuse. A round counted as overtaken an interval after it was *read*, and after a pause all are newly read. In a bunch, only when it was due counts now (`TestAClientThatIsPausedInABunchYieldsNoneOfItsOverdueRounds`). A round that was asked for singly can still come overdue, as at dc743fb.

Each client read from today's daemon and from dc743fb's, a second ahead, in one run. It had 12 quiet seconds, then six pauses of 2.5 s by SIGSTOP, and then the daemon had two of 2 s. The two daemons gave the same figures, within one round.

| Client | Overdue rounds: at 4 a second; at 20 | Rounds: of 204; of 1,016 |
|---|---|---|
| dc743fb | 6; 6 | 176; 810 |
| By the bunch | 3; 1 | 173; 806 |
| With the fix | 0; 0 | 170; 806 |

No reader lost a round in the quiet seconds, got an expired one, or hung.

A daemon whose wall clock is ahead now has its test, `TestShortDelaysDoNotAddUpOverBunchesWhenTheWallClocksDiffer`. With each request timed from the last arrival, it loses rounds. Its first form delayed every bunch by four intervals, and today's code lost the 76th round too. With such a clock a bunch is spaced out from its arrival, so each wins back only one interval. That is left as it is, and the test delays by half an interval.

## On an idle machine

b0fa29f and dc743fb took turns, three times each. The flooded sampler took 0.86 of the old time, the one under challenges 0.95, and the voter **1.06**. The voter's ranges do not overlap, so that loss is real. Up to four points of it buy the smaller heap.
