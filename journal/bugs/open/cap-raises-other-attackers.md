# Under an AS map, a tenth of the /16s can be more than a tenth

Open, with no fix that we know. Found by [simulating a map](../../simulating-a-map.md).

If half of a network's /16s are in one capped cloud, that counts for 2% of it. Attackers in a tenth of the /16s, each at a provider of its own, then hold a fifth of what counts, and get a fifth of the samples.

**Why no rule does better.** Take two networks of 1,000 /16s, with 500 in one cloud. In the first the cloud is honest, and 100 of the others are hostile. In the second the cloud is the attackers', which is the case that a map is for. Both send the same packets. Let a rule give the cloud the share c. In the first network attackers get (1 − c)/5, which is under 15% only if c is over 25%. In the second they get c. So no rule keeps 15% in both, and the map is the publishers' word on which they fear. A network that fears the first can run without a map, or with a higher cap.

`TestATenthOfThePrefixesGetsAFifthBesideACappedCloudWithHalf` shows it.
