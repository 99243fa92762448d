# One address that asks in pulses takes a voter's uplink

Open behind a shaper that saves up for a second or has a short queue (K83). A [stated rate](../../stated-uplink.md) ends it: `TestAShapedLinkLosesNoVotesToPulsesAtAStatedRate`. Found by a tester of the fixes to votes.

Since [timing the uplink](../../timed-uplink.md), pulses of every tried shape leave the others 99% or more on a plain link. Behind a shaper they got about 96%, or as little as 64% if it saves up a second. That had three causes:

- Every other trial went beyond the limit, and its burst made honest votes late. One that meets a queue is now not repeated for a minute.
- The limit crept over what the link carries. It now rises only if a query within its quotas has lacked room in the last minute.
- Savings lifted the limit, and no later pause drained enough to bring it back. A timing that refutes the lifting now does.

Behind a queue of 1 s the others now get over 99.5% in eleven runs of twelve, and 98.4% in the last. With a second of savings they get 92 to 100% on 20 seeds, since one lifting in three minutes still lets a few pulses through: no burst that a voter can afford tells such a shaper from a link that has gained room. Behind a queue of 200 ms they get 94 to 100%, as before. `TestAShapedLinkLosesVotesToPulsesOnlyIfItSavesUpLong` has both the fix and the rest.

On a link that had lately been fast, pulses [took a third of the votes](../closed/unproven-pulses-fill-uplink.md). That is fixed.

The rest describes the older rule.

## How it showed

A voter has 1 Mbit/s and replies of 200 bytes. One address sends it 500 queries every 2 s, or 1,000 every 4 s, which the link could carry if they came evenly. Behind a queue of 1 or 2 s, honest callers got 34 to 61% of its votes, and its own polls lost as many. A [steady flood](../closed/one-address-fills-uplink.md) costs them almost nothing.

## Cause

Until a trial had proved the link full, anyone could draw 1,000 replies at once, which fill that link for 2.7 s. Trials follow high readings, so they fell between the pulses and found room.

## Fix

For a minute after a high reading, a pulse starts a trial of its own, at most every 4 s (`poll/pulse.go`). It gathers only the replies to that address, and times the link with them. After two timings, an address that is beyond its quota gets no reply that would wait for over 350 ms in the link's queue. That ends a minute after the last timing, or when a pulse passes without a queue.

From the fourth pulse on, the honest callers of the same voters get over 90% of the votes on each of 30 seeds, and mostly over 97%.

**What stays open.** An address that adds small pulses, four a second, uses up most trials with bursts that are too short to time. The others then get 79% on average and 40% at worst, about as before. On 0.5 Mbit/s plain pulses still leave them 77%, where they had 41%. Pulses from many addresses, each within its quota, are not limited. The timing counts replies, so it misleads for a while if their size changes.

## Tests

`TestALinkIsNotForOneAddressToTakeInPulses` varies the pulses, the link and the queue. All seven cases fail without the fix. `TestALinkWithRoomCarriesOneCallersPulses` and `TestALinkThatGainsRoomSoonCarriesOneCallersPulses` have the honest callers who must be spared. `TestALinkIsTakenByOneAddressWhoseSmallPulsesUseUpTheTrials` shows the rest, as an expected failure.

## Cost

In a small network an honest caller can look like that address. If its pulses are too long for a voter's link, it is limited too. With 400 queries at once, it gets 67% of the votes of a voter on 2 Mbit/s, where it got 82%. With a timeout of 3 s, on 1 Mbit/s, that is 57% for 96%.

On a link with room, a caller of over 200 queries a second waits up to 217 ms for a twentieth of its replies, while readings are high. Where that link's round trip jumped by 400 ms, it lost up to 4% of its votes on 2 Mbit/s, and almost none from 4 Mbit/s up.

## What did not work

- A fixed cap of 50 replies in half a second for each address, whether always or after high readings. It took 24 to 76% of an honest heavy caller's votes on 100 Mbit/s.
- Believing one timing. A jump of the delay between the pings cost such a caller up to 28%.
- Ending the limit whenever a trial timed nothing. A short queue loses the pings.
