# A voter on a busy machine takes its own stalls for a full link

Fixed. Found by `TestVotersOnNarrowLinks`, in two runs of all checks at a load of over 200.

## How it showed

The voter behind a policer gave 59 to 84% of its votes, where the test wants 97%. The one on a thin link gave 29 to 39%, where it wants 40%. On a quiet machine both pass.

## Cause

Those runs logged no counters, so this rests on a model. In virtual time, a voter that stands still for a third of the time gives the same numbers. Its pings are read late, so readings are high and each cuts the rate. A stall also swells a trial's burst, or parts its pings, which proved the policed link full.

## Fix

A voter that takes no step for 124 ms has stood still. A reading that is late by no more than that has no outcome. A trial that is gathering is called off, and probes that are partly answered are dropped.

Means of ten seeds, before the [third ping](false-proof-of-overflow.md) and this fix, and after both:

| Stalls of up to | Policer: votes | Runs that held back | Thin link: votes |
|---|---|---|---|
| 200 ms | 94, now 98% | 9, now 0 | 43, now 46% |
| 400 ms | 83, now 94% | 9, now 0 | 33, now 38% |
| 600 ms | 83, now 90% | 6, now 0 | 32, now 34% |

## Tests

`internal/node/protocol/poll/stall_test.go` has the three rules, and `TestALinkThatIsTooThinIsFoundFullThoughTheNodeStalls` wants a full link still found.

## Cost

A stall still costs votes on such links, so `TestVotersOnNarrowLinks` [can't judge a machine](k95-stalled-machine.md) that stops it for 400 ms again and again. What has piled up leaves in a burst, of which a policer drops part. With the repeats that follow, that was taken for a full link in 2 further runs of 150.

A voter that stands still in every reading keeps the rate that it has. One that did so in every trial [never found its link full](stalls-hide-a-full-link.md).
