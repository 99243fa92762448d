# Attackers' dry leads held up a start from a mostly dead disk

Found when a developer saw `TestMostlyDeadDiskIsStillAWayBack` fail after an unrelated random draw. It allows 30 s, and about a fifth of 200 seeds took longer, up to 40 s. The system was at fault, not the test.

## Cause

A crawl pulls its leads by their worth, which is the news that they came with. Attackers answer first and name their own 500 prefixes, which fills all 48 places with leads of high worth. The honest hosts of the disk that had answered were worth 1, so they waited or were dropped. A stuck node pulls one lead a second: in the traces it asked attackers over 40 times before it asked one honest host.

## Fix

Once a node is stuck, no lead is worth more than a new find, which so goes first. Over 300 seeds the median start fell from 26 s to 20, and the slowest to 20.5. It costs no packet. It was measured only in the modelled network.

## Test

`TestMostlyDeadDiskIsStillAWayBack`, with the same limit on 24 seeds in place of 4.
