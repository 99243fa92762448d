# Just over an outgrown floor, a node has too little margin

Fixed. Its own test showed it, once that ran on other seeds.

## How it showed

The network had grown by a fifteenth since its floor was set. At 25.5% lost, the margin fell as low as 5.1 standard errors, for 6.7.

## Cause

We had blamed a low count of the usual size, but after two minutes its median is exact. A node was pressed only once it fell short of its floor, which was here 75% of the network. Down to there it made at most 30 draws a second, where it needs up to 80.

## Fix

A node is also pressed once its tries show under four fifths of the largest size that it knows, if that is clearly over its floor. That size may have been a crowd, so it stops no node that meets its floor, and presses none that is over 8% above it.

## What failed

More draws alone, or pressing by the measure that sets their rate, left margins of 5.9 to 6.0 on a third of the seeds. That measure lags by a minute.

## Cost

After a crowd has left, a loss of over 14% presses a node, which then draws more and refuses slow callers.

## Test

`TestOutgrownFloorIsLeftOnlyForTheSameShareOfTheRealNetwork` has three depths, and passes on 30 seeds of 30.
