# A cloud that shows its prefixes in turn passes its cap among neighbours

Open. The quota of an AS counts the prefixes that it shows at one time, but a slot's seed ranks all that it shows in 64 minutes. Only the rule of one slot in eight then bounds it. Samples are not affected.

Beside 1,000 honest prefixes, a cloud with a cap of 2% showed 20 fresh prefixes every 70 s. Over 75 minutes it held 3.1 to 7.7% of 16 slots, on five seeds.

[Two other rules](../neighbours.md#a-second-reading) were reasoned about. A third would give each AS a secret best rank, which each of its prefixes has with a chance of one in the cap. Rotation could not beat that rank, but an honest AS at its cap would lose 37% of its due, which goes to attackers who are spread widely. None was built.

`TestACloudThatShowsItsPrefixesInTurnHasOneNeighbourInEight` shows it.
