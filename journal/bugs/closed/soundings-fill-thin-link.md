# A node's extra tries filled a thin link, and it then refused

Fixed. Found by a tester of the fix for [k21-late-notice](../open/k21-late-notice.md), which brought it in.

## How it showed

Daemons served among 1,000 stand-ins under a floor of 800. Their uplinks were then policed (nft `limit rate over N kbytes/second drop`), and 160 prefixes went silent. These refused within two minutes, for 19 to 74 s at a stretch:

| Uplink | Last release | Before the extra tries | With them | Now |
|---|---|---|---|---|
| 12 kB/s | 0 of 3 | 0 of 6 | 5 of 6 | 0 of 6 |
| 16 kB/s | 0 of 3 | 0 of 6 | 3 of 6 | 0 of 6 |
| 24 kB/s | | 0 of 6 | 0 of 11 | 1 of 17 |

That one refused for 7 s, on a machine with twice as much load as cores, and was not traced. At 20, 28 and 34 kB/s none of 15 did. With 125 silent, none of 6 refused at 12 kB/s. The stand-ins return no token, so each answer costs a ping too, and they send no challenges.

## Cause

The tries were held back only once most replies were late. A policer drops without delay, so by then they and their repeats had caused the shortfall that they counted. A small memory also forgot the live hosts whose challenges they crowded out.

## Fix

In a cut no repeat is answered, and behind a policer many are. So once a third of its replies take a repeat, a node calls the tries off for 30 s. It takes back those that are open, answered or not, and forgets no proven host for a challenge of those seconds. The draws for seats count as ever, so the bound on attackers does not change. They also leave first.

Modelled nodes among 1,000 prefixes that refused within two minutes, of 30:

| Packets a second | 30 | 34 | 37 | 45 | 50 | 60 | 80 |
|---|---|---|---|---|---|---|---|
| Without extra tries | 20 | 0 | 0 | 0 | 0 | 0 | 0 |
| With them | 20 | 20 | 20 | 21 | 17 | 4 | 0 |
| Called off, but leaving before the draws | 16 | 2 | 1 | 0 | 0 | 0 | 0 |
| **Now** | 17 | 0 | 0 | 0 | 0 | 0 | 0 |

## Cost

A node with that many late replies notices a shallow cut as slowly as the last release did. The limit was a half.

## Tests

`TestSoundingsLeaveAThinLinkServing`, `TestThinLinkTellsABearableLossFromACut`, `TestSoundingsThatAreCalledOffCountForNothing` and `TestLateAttackersCallNoSoundingsOff`.
