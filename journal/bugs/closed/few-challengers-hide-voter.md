# A few real challengers hid a voter on a thin link

Fixed before any release. A tester of the fixes found that [the share for Answers](challenges-hide-a-full-link.md) had caused it.

Six addresses that each sent 75 challenges a second, with their cookies, kept that share full on 1 Mbit/s. Honest challengers were refused before they got a cookie, so nobody sampled the voter.

As the share runs out, the prefixes that ask most are now refused first, down to one challenge in 4 s. Challenges without a cookie are counted apart. A flood that forges a prefix can still keep that prefix from its cookies, while the link is limited and the share is in use.

`TestAFewPrefixesCannotTakeAllAnswersOfAFullLink` had 40% of its honest challenges answered without the fix, and has over 95%.
