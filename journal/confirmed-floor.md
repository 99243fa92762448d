# A confirmed floor, and sizes with dates

Superseded by [one size](one-size.md), since a confirmed floor that had been outgrown made nodes unfair.

It superseded `shrunk-at`, and every conversion of the usual size for a map.

## The problem

A node requires four fifths of its usual size, in case its floor is stale. That had two faults.

- It halted networks whose floor was right. To a node, a crowd that has left looks like a cut under a stale floor. Three simulated cases ended in a lasting halt: 70 prefixes that are 100 by day, a peak of 75 minutes after a rolling restart, and a tenfold crowd for 12 minutes. [Real daemons](bugs/closed/k19-passing-crowd.md) did the same.
- `shrunk-at` erased the size, so it had to act exactly once. A node had to tell news from a file that was fetched again, restored, installed late or signed by a thief. That took three saved or remembered numbers, a wait of 10 s and a guess for each old memory format, and it still [dropped a size](bugs/closed/restored-word-drops-size.md) or [missed a cure](bugs/closed/upgrade-ignores-same-floor-cure.md). Converting the size for a map [had no right answer](bugs/closed/map-in-a-visit-halts.md) either.

The publishers know whether their floor is right, so they should say it.

## Options

1. **A week's ceiling.** `required = max(floor, min(0.8 × usual, max-required))`. After a loss the publishers set the ceiling to the floor, and a week later they remove it. This was the first proposal.
2. **A standing ceiling,** which is never removed. That is the same as having no usual size.
3. **Two days.** The file has the date on which its floor was confirmed, and for two days the floor alone counts. Meanwhile the usual size fades as ever, by half in three days.
4. **Two days, and then only the sizes seen since the date.**

All four are in a model at 8e8b28e3 (`go test ./internal/node/protocol/reach -run Model -v`). It runs the usual size of that commit for two weeks, at a node that counts exactly. The figures are hours of refusing under the right floor, and in the last two rows hours of serving in a cut to 55%.

| | Nothing published | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Daily swing, with a timer | 7 | 7 | 0 | 0 | 0 |
| Peak after a restart, with a timer | 331 | 331 | 0 | 0 | 0 |
| Tenfold crowd, with a timer | 336 | 336 | 0 | 0 | 0 |
| Tenfold crowd, confirmed only at the launch | 336 | 336 | 0 | 288 | 288 |
| Loss of 40%, one publication | 263 | 0 | 0 | 0 | 0 |
| Loss of 70% | 263 | 0 | 0 | 215 | 0 |
| Loss of 90% | 263 | 95 | 0 | 215 | 0 |
| Loss of 40%, heard 47 h late | 216 | 0 | 0 | 215 | 0 |
| Loss of 40%, heard 8 days late | 71 | 71 | 0 | 71 | 0 |
| Doubles after a publication, cut on day 5 | 0 | 216 | 216 | 0 | 0 |
| The same, cut after 36 h | 0 | 300 | 300 | 12 | 12 |

The ceiling does nothing for the three cases unless it always stands, and then it protects nobody. Option 3 was the plan, and the model refuted it: two days fade a size only to 63%, so the halt comes back after a loss of half, and at any node that hears late.

These ways to mend option 3 were worked out by hand, and not built:

- A faster fade while the floor is fresh. It does nothing for a node that hears late. With a half-life of 6 hours, a cut in the last hours of the two days would also have worn off a quarter.
- Forgetting the size at each new date. That is `shrunk-at` again, run daily.

## The choice

Option 4, in fd97b401. A node keeps a staircase of up to 32 sizes, each with how long ago it last saw as many. Its usual size is the largest that is no older than the confirmation. **No file writes to the staircase.** The requirement is a function of that and of the file in force, so nothing has to be news, and the next file undoes a thief's.

- A confirmation's age is the greater of what the wall clock says and the time since the node took it. The second is saved, and includes the time off, since the sizes' ages do: otherwise a node with a slow clock would come back with sizes that seem older than the confirmation.
- A size is seen again by a span with 95% of it. The first guess was four fifths, the share at which a node serves. But a size from before a loss fades, and would then come back just when it required every live prefix.
- A span is dated by its start, since it counts only time served, and so can hold a halt and its cure.
- While the floor is fresh a newcomer ignores warnings. Otherwise nodes of the sixth release, halted by a crowd, would halt the new ones.
- A node's own lower floor is not confirmed, and nor is one for another address family.
- `shrunk-at` means nothing to a new node. Reading it as a confirmation without a date would give each newcomer two days under a file of any age.

## Results

Each is one run, on a machine that others shared. The simulated networks confirm their floor at the launch.

| Case | Result |
|---|---|
| Simulated: 630 prefixes visit 70 for 12 minutes, in a run of 70 | No node stopped serving; the worst drew 11.4% |
| Simulated: 13 visit 30 for 75 minutes after a rolling restart, in 5 hours | No node stopped; 11.0% |
| Simulated: 70 prefixes that are 100 by day, for 24 hours | No node stopped; 11.4% |
| 16 young daemons among 1,000 prefixes, after crowds of 30 to 200% | With `confirmed` none refused. Without it 15 did, also after a restart |
| 30 daemons, half of them of dc743fb, of which 16 are killed | One `network update`, and the other 14 all served within 10 s |

## The timer

`peersample network update` confirms only a floor of at least four fifths of the census, within its error. The verdict on a floor allows 70%, but that would give attackers a mean of 14.3% with nothing behind it.

Attackers could hide during each day's census, and walk a confirmed floor down to 72% in five days. So the timer steps towards the usual size of its node if that is more than the census, by up to a ninth. A sudden growth stops the step but not the confirmation, or attackers could deny that by leaving and coming back.

## What it costs

- For two days, growth is the publishers' to follow: the last row of the table.
- Without a timer, a crowd that came after the last confirmation still halts a young node, now when the two days end. One publication ends that.
- A map or a change of family that takes a fifth off the count needs a confirmation after it.
- The wall clock matters a little. One that is two days ahead gives the old behaviour. If it is ahead by more than the halt lasted, the size from before the loss counts again after two days, faded, until a later confirmation.
- Memory format 6, which an earlier release ignores after a downgrade.

## A second reading

No fault was found in the node's rule. The timer had two, both found by reading it, and both fixed in 41917c31.

- **At the busy hour of a daily swing** it confirmed nothing, and still raised the floor by 2% a day. Among 700 prefixes that are 1,000 by day, a floor of 560 would pass the trough in 12 days. The manual asked for the quietest hour, but the package can only guess that.
- **In a shallow cut,** in which its node still served, it lowered the floor by 2% and confirmed that.

The census now keeps the median count of each of the last 24 hours that the node served, and the timer goes by the least. It waits while the node reaches an eighth less than that, and lowers no floor under four fifths of the usual size. Two other ways were not built. The usual size alone can be the peak, for two days after a restart. The quietest hour of a week would confirm an outgrown floor for a week. A day's does so for a day, so a confirmed floor must also be half of the present count.

A cut that lasts over half an hour, and leaves the node serving, still gets the floor in force confirmed. From one node it is a trough. The threat model says so.

Nothing showed a lapse. `status`, a metric and an alert now do, where the file has publishers who could renew it.

| Tried, once each | Result |
|---|---|
| The crowd and the peak after a restart, simulated with seed 8841 | Every promise held; the worst nodes drew 11.3% and 11.1% |
| The daily swing with that seed, squeezed into 8 hours for lack of time | Held; 11.3% |
| `floor-half-cut` with 300 nodes, whose floor is not confirmed | Held; 299 of 309 refused in the split |
| 16 young daemons after a crowd | None refused with `confirmed`, and 15 without |
| State written by the real a150881, db8106c, b4fec10 and dc743fb | Each kept its key, its hosts and its usual size |
| 24 daemons under a floor of 8, some of dc743fb, of which 11 are killed | The timer published nothing. After one `network update` the eight that were watched served within about 25 s. |
| A downgrade to dc743fb in that halt | It kept its key and the newest signed file, and lost its usual size. Only its peers' warnings kept it from serving. |
| Today's signed file as the local one of dc743fb | Refused, for `rotation` already, so old nodes keep their old file. The changelog has that step for a downgrade. |

The changed tests are as strict where their mechanism remains. The lab confirms only a floor that is right, so its stale floors still test the usual size. The deleted tests of maps also showed that neither a map nor a far too high floor lowers the usual size in a cut, and 42a2b800 restores that. One property went with the conversion: a node whose count rises because it loses its map learns the new size no faster than any growth.
