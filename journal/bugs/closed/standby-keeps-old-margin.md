# With a fifth on standby, a node has too little margin

Fixed. A tester who checked the record of real daemons found it.

## How it showed

Attackers had about 12.5%, as at the floor, but the node seated 20 peers a second where that takes 26. In the model its margin was 5.8 standard errors.

## Cause

The draws went by the live prefixes, among them those that are passed over.

## Fix

They now also go by the share of the winners that is seated, while callers take over 20 samples a second.

## Test

`TestNodeDrawsMoreForThePeersThatItPassesOver`.

## Cost

Where over about a sixth are on standby, a node that is asked draws up to 30 a second, for 20.
