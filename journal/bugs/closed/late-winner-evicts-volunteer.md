# A neighbour's answer could take a volunteer's place in the memory

Fixed. Found by running `TestVolunteersBesideACrowdKeepTheHalfThatGoesBySubnet` on other seeds. 2c504bcf had it.

## How it showed

Among 16 prefixes, a volunteer alone in its /24 had 250 loud hosts in the next. On 2 seeds of 16 at 2c504bcf, and 3 of 16 at 90095b0c, it got about 1% of its prefix's samples, where it is due 25%. It never calls in that test. A real one would get the place back when it was next heard of.

## Cause

A draw's winner takes its prefix's first place. A better-ranked caller could take the winner's own place between the draw and the answer. If the winner then outranked nobody, it was put in the last place, whoever held that.

## Fix

The winner takes the first place, and the host that was there competes for the other three. On the same 16 seeds the volunteer gets 37.6 to 41.5%.

## Test

`TestProvenHostWithoutAPlaceTakesThatOfTheWeakest`.
