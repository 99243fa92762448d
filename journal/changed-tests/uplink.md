# Tests changed for the stated uplink

A second reader's verdicts, from the diffs. The decisions are [a stated rate](../stated-uplink.md) and [the tests on other seeds](../uplink-on-any-seed.md).

| Tests | Verdict |
|---|---|
| The link with a queue for each flow, and the busy voter's cases with a detour | Rule replaced, and **weaker under the defaults**. They now state the rate, and the first demands 85% for 60%. Unset, such a link gave over half of its votes in 0.8.2, and now gives none and can refuse rounds. So this is a regression that a setting mends |
| The two tests of thin links that reorder and lose pings | The same. One was an expected failure already, and the other held seven voters of eight to 12 votes a second unaided. Now `status` must advise the setting, and all eight must then give 20 |
| `TestALinkThatCarriesTheLoadRecoversFromCongestion` | **A little weaker, on more runs.** Its worst of 60 s could not fail, since a run lasts no longer, and has gone. What binds is the rule for the second half: no refusal, and at most five seconds without votes, where none were allowed |
| `TestAVoterOnAVeryThinLinkServesSoonAfterAnOutage` | **Weaker for the queue of 1 s:** one run may refuse for 90 s, which is beyond the promised minute. 0.8.2 failed the old limit on 7 seeds of 40, so the product is no worse. The other queues keep it |
| `TestALinkThatIsTooThinIsFoundFullThoughTheNodeStalls` | Stricter on the mean of six runs, at 50% for 45%, and weaker on each, at 30%. 0.8.2 missed the old limit on 2 seeds of 16. Fair |
| The sweeps of a swinging delay, with 4 periods for 16 | Fair. The fine sweep was for the phase of the slow trials, which are gone |
| `TestAFarAndLossyLinkWithRoomPausesNoVotes` | The former expected failure, at the same limit |
| `stated_test.go` | New. It bounds all that a node sends from both sides |

## On daemons

Twenty daemons polled each other four times a second, in a namespace. One had replies of 900 bytes, behind a shaper of 500 kbit/s with a queue of 1 s. It was reloaded under that load, and refused no round. These are the votes that it gave in each 10 s, of about 760:

| `uplink` | Votes |
|---|---|
| `auto` | 218, 436, 442, 470 |
| 500 kbit/s | 448, 438, 430 |
| `500`, with no unit | The reload was refused, and it gave 437 |
| `auto` again | 261, 205, 440, 458 |
| 200 kbit/s | 87, 75 |
| 700 kbit/s | 115, and then none. Its own polls got under a twentieth of their votes, and `status` said that it may be filling its link |
| 500 kbit/s again | 165, 455, 439, 441 |

Floods of challenges were not tried on daemons.
