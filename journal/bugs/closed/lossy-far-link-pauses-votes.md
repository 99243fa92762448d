# A far voter on a lossy link with room pauses many of its votes

Fixed, by [deleting the slow trials](../../stated-uplink.md). Found by a tester of the uplink's fixes. It came with the mend of [a far too thin link that reorders](../open/reordered-thin-link-stays-full.md).

## How it showed

No link had a limit. Six voters were 540 ms from their nearer peers and 760 ms from the others, and lost a part of what they sent. The table has the votes that the nearer peers got in 50 s, at the default timeout, from one run of each.

| Far peers of 26 | Loss | 391f3d8f | With that mend |
|---|---|---|---|
| 15 | 50% | 48.8% | 35.0% |
| 20 | 40% | 57.3% | 37.2% |
| 20 | 25% | 60.4% | 49.4% |
| None | 50% | 49.0% | 49.2% |

The dips came mostly in the first 40 s. Longer spells were not measured.

## Cause

A link counts as swamped if the fourth quickest of twelve witnesses is overdue, and half of a volley is missing. Distance gives the first, and loss the second. A slow trial that drains nothing then no longer ends its run, and each holds back all replies, also those that would be in time.

## What failed

994a3f24 took a link for swamped only if its quickest witness was overdue. The first row rose to 48.6%, and the modelled thin links gave the same votes as before on eight seeds. But the second row rose only to 41.8%, and to 38.0% on busy cores, with dips at five voters of six. The likely reason is that a trial now and then hears no near witness, and one such trial counts for 15 s.

The script of the thin links passed with it, but had failed on busy cores, where all its voters fell in the last 10 s. Not all the uplink's tests were run on the attempt, and it was reverted. A prompt answer might also end those 15 s, which was not tried.

## Cost

A thin link that reorders packets now needs the setting `uplink`.

## Tests

`TestAFarAndLossyLinkWithRoomPausesNoVotes` now gives 99%. With slow trials, on six seeds, its voter gave 58 to 68% of the votes that the link lets through, and 88 to 95% if no link counts as swamped.
