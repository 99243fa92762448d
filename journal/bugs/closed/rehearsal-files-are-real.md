# What is signed in the rehearsal rules the real network

Fixed in 5fedefe. Found by a tester who followed the manual as a newcomer.

## How it showed

One seed started from a state directory of the rehearsal, and 40 of 40 public nodes took its serial 2 and floor of 15.

## Cause

The rehearsal had the real name and keys, and a chain did not look at `private`.

## Fix

A node of a public network refuses a file that says `private = true`, by any route. The manual rehearses with another name and other keys.

## Test

`TestAPublicNodeTakesNoFileOfARehearsal`.

## Cost

None. If the real network is private too, only the manual's step protects it.
