# The Go client returns a peer just as it expires

Fixed. Found by a second reader.

## How it showed

A peer that was 29.99 s old passed, so the shortest pause handed the caller an expired one.

## Cause

The check had no margin.

## Fix

No peer with under 250 ms left is handed over. `Sample` asks again if its first round has under 3 s. Its second needs only the margin, or a far daemon could never serve it. A round that is drawn 3 s ahead has 500 ms left when due, which bounds the margin.

## Tests

`TestNoPeerIsHandedOverAsItExpires`.

## Cost

A pause of over 250 ms after the last look at the clock is still beyond any library. With a round trip of over 500 ms, `Sample` often takes two calls.
