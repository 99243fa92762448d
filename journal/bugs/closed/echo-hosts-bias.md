# Liars who name echo hosts take the default client over 15%

Fixed in e7aa05d. Found by a tester of fairness.

## How it showed

Among 180 daemons, with liars in a tenth of the prefixes, 9 had five minutes over 15%, and the worst drew 19.2%. The mean stayed at 10.0%.

## Cause

[Echo hosts](echo-hosts.md) filled each memory with about 20,000 prefixes, of which 200 could sign. So five minutes of samples rested on under 200 draws, where the bound counts on 6,000, and luck did the rest. Nothing stopped a node with so few draws, which is [a bug of its own](k1-dead-memory.md).

## Fix, test and cost

Those of echo-hosts. With that alone, memories stayed at 200 prefixes, no daemon passed 15%, the worst drew 11.3%, and every call gave a round.
