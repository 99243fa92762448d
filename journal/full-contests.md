# Filling every contest of a great crowd

The seeds for `crowd-2500.toml`, drawn before any of them was run: 450555, 662504, 439854, 613586, 304310, 855799, 355409, 537001, 818780, 109589.
