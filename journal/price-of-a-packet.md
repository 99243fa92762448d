# The price of a flood packet and of a listed host

**Problem.** [A launch](launch-at-full-size.md) costs a daemon 260 ms. By a bill at fixed prices the flood is 147 ms of it, and sifting lists 51. This file is about what each packet and host costs, and not about their number.

## Kept

| Change | Gain by itself | Cost |
|---|---|---|
| The collector has `GOGC=200` until the node first serves, or for 2 minutes | 24 ms of a join's first 20 s, which took 320 | 2.5 MiB at the peak |
| A node without a proof hears one pushed announcement from a prefix in up to 8 s, and 10 others a second | 6 ms of a join | 4 KiB |
| The memory is read in order before a list is sifted or admitted, once in 20 ms | About 4 ms of a join | None seen |
