# Seats that fill up a round come again, with `tooSoon` zero

Fixed. Found by a tester who recorded histories.

## How it showed

After outages among 150 daemons, 18 of 3,828 seats of nameless calls had been given to somebody, and named users met 90 of 425,128 again within 20 rounds.

## Cause

`fillUp` took any seat, and noted nothing. Spares were never counted either.

## Fix

A user meets every seat that fills up its round. Its table of those goes by slot, where it went by a hash, so it is exact. A round whose other seats were rested is first filled from seats that are new to its user; all else counts as too soon, as do spares. An unused seat comes last and is only *lent*: it stays in others' shares, and counts as too soon for its borrower and for nameless callers. To take it would let one caller of rounds of 1,000 use up everybody's seats.

The script now finds 0 of 5,847, and 6 of 729,152. The two of those that it prints are of hosts with several challenges in one instant, whose seats its checker can't tell apart. That all six are is not proved.

Two first forms failed. One marked the slots of a first round's ended seats, so a usual user was told `tooSoon`. The other filled a rested round from others' seats, which a user may have had before it was known; the property found that.

## Tests

`TestEverySeatThatComesAgainEarlyIsCountedTooSoon`.

## Cost

Two bytes for each slot and user. Beside a caller whose rounds hold every prefix, nameless callers are told `tooSoon`. So is a user whose rounds must hold a prefix that has only a few seats, as in a network of under 20 just after a node has joined or died. In steady networks of 9 to 30 prefixes none was, in five minutes each.
