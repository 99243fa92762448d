# Pulses kept filling a link that had lately been fast

Fixed. Found by a tester of the fixes to votes.

## How it showed

A flooded voter had 20 Mbit/s for 25 s, and then 1 again. Pulses of 1,500 challenges without cookies, every 2 s, then left it 62 to 71% of its votes, with no recovery.

## Cause

A node begins [a trial](../../timed-uplink.md) when it has sent more than it trusts its link with in 250 ms. That trust only ever rose. In a trace it stayed at 523 kB/s, so each trial began at the very end of a pulse. It found a queue of the node's own, of 850 ms, but had only 2 to 5 kB for its burst, which is too little to time.

An earlier try among puppets showed nothing, since their replies of 200 bytes made a burst by themselves.

## Fix

The trust goes by the last trial alone, so one with a small burst makes the next begin early in a pulse.

Trials after high readings could still fall just before each pulse, which then had to do without. For 15 s after the node has filled its link, a pulse no longer waits for such a trial's half second to pass.

The limit then lapsed each minute, at a cost of up to 17% of the votes, since it left too little of a pulse for a burst. In the second half of that minute a trial may now take 80 ms' worth.

Another tester's pulses, 5 s apart, still took a fifth of the votes for a minute. They came too late for the first version of the exemption above, and their trials' bursts, sized for the fast link, overflowed the queue. A filled link's bursts now begin small again. That daemon gave every vote in two runs.

## Test

`TestALinkThatWasFastIsNotForPulsesToTake`. Such floods left as little as 63% of the votes. Its four now leave 99.5% or more, on eight seeds. The tester's daemon gives 99 to 100% in three runs.

## Cost

For a minute after a high reading, a link with room may have more of its pulses tried, which delays their replies by 217 ms.

## What failed

Lowering the trust only after a trial that had drained a queue left under 98% in 7 runs of 54, and 85% at worst.

At first the lower trust also decided when [overdue pings stop replies](../open/k62-leap-halts.md), and a link with room shed four queries. That rule now keeps the highest rate, as it did before.
