# Filling every contest of a great crowd

The seeds for `crowd-2500.toml`, drawn before any of them was run: 450555, 662504, 439854, 613586, 304310, 855799, 355409, 537001, 818780, 109589.

Those for the design with turns, also drawn beforehand: 390564, 302151, 513135, 552950, 324913, 507444, 621518, 712389, 459077, 814918.
