# A trickle of fresh shares makes a sampler dearer than it was

Open. Attackers with fresh keys were not to make a node dearer than 0.8.2. Found by the second reader of kept keys.

## How it shows

Every node gets 30 challenges a second that each offer a fresh share: `bench/costs trickle-day`. A sample then takes 38.5 µs (37.7 to 42.8), where 0.8.2 takes 29.4 (27.5 to 30.3) under
the same packets. That is 0.3% of a core. No sample is wrong or late. At 300 a second, which is the attacker's better choice against either release, the two take the same: 62 µs.

## Cause

A sampler takes up eight offers a second, less one for each 32 that it gets. It must, since a host that is alone in its prefix has 50,000 callers to serve. So 30 offers buy seven agreements, where
0.8.2 shared one signature among them. They also crowd out honest callers, so only 42% of the handshakes have a kept key, for 74%.

## What would not do

These are by arithmetic, and none was built.

- **A higher toll.** The attacker then sends fewer, and a lone host's honest callers, who offer 83 a second, would stop it altogether.
- **A rate of 3.** A lone host would give out 0.4 keys a second, and need over a day. Such hosts are half of all draws.

## What might

A ration for each caller's prefix, since attackers have a tenth of those. It needs a proven address, and so a round trip for a cookie at each first meeting.

## Test

`TestATrickleOfSharesBuysFewAgreementsOfASampler`.
