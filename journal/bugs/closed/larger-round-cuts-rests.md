# Larger rounds bring seats back early, with `tooSoon` zero

Fixed. Found by testers of serving and of the callers.

## How it showed

A user of rounds of 20 took twelve of 40 twice a minute. 71 of 1,684 rounds then showed a seat again within 20 rounds, and said `tooSoon` 0. One round of 100 did it to 16.

## Cause

A rest was counted in samples, and fixed when it began. Larger rounds used it up in fewer than 19. A missed round was taken off by its distinct peers, though it had been added by its count.

## Fix

A round gives the rest of one round, however large it is; one of under 20 gives less, as before. A missed one takes off the most that any of the user's rounds has given. Both scripts now find none.

## Tests

`TestEverySeatThatComesAgainEarlyIsCountedTooSoon` follows each seat through random mixes of users, sizes, misses, pauses and outages. It also passed on 500 seeds.

## Cost

After a large round, the seats of smaller ones rest for 19 rounds, and no longer for 19 times that round's samples.
