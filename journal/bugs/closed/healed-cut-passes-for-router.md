# A cut that healed could put a voter on standby

Fixed. Found when a change of random numbers failed a seeded test.

## How it showed

Attackers went silent during a loss of 10 to 20%, for up to a minute. Then 9 of 400 modelled voters at home took their router for full, and went on standby for an hour. In 0.8.2 it was 5 of 200.

## Cause

A voter that has fallen short calls a roll of earlier winners, again and again, and compares it with all its draws since the first call. In each case the cut had healed before the last call. So the whole roll was present, while the draws still had the cut.

## Fix

The draws are compared with the least share that was present in any of those calls. None of the 400 goes on standby, and a full router is noticed as before.

## Test

`TestNoFaultOfTheNetworkPutsAVoterOnStandby`, with `-sweep 400` for many seeds.
