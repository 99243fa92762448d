# Just over an outgrown floor, a node has too little margin

Fixed. Its own test showed it, once that ran on other seeds.

## How it showed

The network had grown by a fifteenth since its floor was set. At 25.5% lost, the margin fell as low as 5.1 standard errors, for 6.7.

## Cause

We had blamed a low count of the usual size, but after two minutes its median is exact. A node was pressed only once it fell short of its floor, which was here 75% of the network. Down to there it made at most 30 draws a second, where it needs up to 80.

## Fix

A node is also pressed once its tries show under four fifths of the largest size that it knows, if that is clearly over its floor. That size may have been a crowd, so the node still needs only its floor, and is not pressed if it is over 8% above that.

## What failed

More draws alone, or pressing by the measure that sets their rate, left margins of 5.9 to 6.0 on a third of the seeds. That measure lags by a minute.

## Cost

After a crowd has left, a loss of about an eighth can press a node, which then draws more and refuses slow callers.

A tester showed that those draws stopped nodes on thin links again and again: they served 55 to 93% of their rounds, for 100%. So a node whose link or router seems full is not pressed over its floor for an hour. It can still stop once, for about 20 s, and in that hour has only the old margin under an outgrown floor.

## Test

`TestOutgrownFloorIsLeftOnlyForTheSameShareOfTheRealNetwork` has three depths, and passes on 12 seeds of 12. `TestCrowdThatHasLeftStopsAThinLinkOverItsFloorOnlyAtFirst` bounds the cost.
