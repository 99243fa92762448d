# Seeded tests on other seeds

## A slow pace was served on the luck of a proof

Fixed. In a loss of 24%, 45 of 150 newcomers served a pace of 40 for up to 42 s, where 50 are needed. Now none of 60 does.
