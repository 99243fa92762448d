# One address that asks in pulses takes a voter's uplink

Open. Found by a tester of the fixes to votes.

## How it shows

A voter has 1 Mbit/s and replies of 200 bytes. One address sends it 500 queries every 2 s, or 1,000 every 4 s, which the link could carry if they came evenly. Behind a queue of 1 or 2 s, honest callers get 34 to 61% of its votes, and its own polls lose as many. Behind 650 ms they get 74 to 88%. The node sheds nothing in the worst cases. A [steady flood](one-address-fills-uplink.md) costs them almost nothing.

## Cause

Until a trial has proved the link full, anyone may draw 1,000 replies at once, which fill that link for 2.7 s. Trials follow high readings, so they fall between the pulses and find room.

## Attempts

Each let an address take only 50 of those replies in half a second, and then its quota. But in a small network each poll asks every voter, so an honest caller looks the same. The table has the share of votes that come in the two tests below, on their default seed.

| The cap applies | Beside pulses, 1 Mbit/s | With a heavy caller, 100 Mbit/s | The same, 300 ms slower for 5 s of each 20 |
|---|---|---|---|
| Never, as now | 33 to 80% | 100% | 100% |
| Always | 100% | 24 to 69% | 24 to 74% |
| While one of the last five readings was high | 60 to 92% | 100% | 76 to 97% |
| For a minute after a high reading that followed a pulse | 94 to 100% | 100% | 25 to 73% |

None was kept. Each takes votes from honest callers on a link with room, with no attacker, and breaks the promise of 1,000 queries a second from anyone.

## What is left to try

The last row works, but a high reading does not say whose delay it met. Let a pulse start a trial, so that its own replies are the burst between the pings, and cap the address only on that proof. The proof must outlast the pauses between pulses, and an attacker must not be able to delay honest replies by starting trials.

## Tests

`TestALinkIsTakenByOneAddressThatAsksInPulses` varies the size, spread and period of the pulses, and the queue, as an expected failure. `TestALinkWithRoomCarriesOneCallersPulses` has the honest callers whom a fix must spare, and fails with each of the three caps.
