# A far voter on a lossy link with room pauses many of its votes

Open. Found by a tester of the uplink's fixes. It came with the mend of [a far too thin link that reorders](reordered-thin-link-stays-full.md), which stays because that bug silenced voters for minutes.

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

## Cost

Nothing has changed.

## Tests

`TestAFarAndLossyLinkWithRoomPausesNoVotes` is expected to fail. On six seeds its voter gives 58 to 68% of the votes that the link lets through, and 88 to 95% if no link counts as swamped.
