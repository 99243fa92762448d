# The census suggests a floor that halts every host with only IPv4

Fixed. With over a fifth of the prefixes in IPv6, four fifths of all are more than IPv4 has, and the census looked only at the total.

The census now advises [counting one family](../../one-family.md), and `publish` refuses such a floor.

## Tests

`TestNoNewFloorHaltsIPv4OrIsUnderFourFifths`, `TestCensusAsksForOneFamilyBeforeIPv6ShutsOutIPv4` and `TestAFloorThatHaltsIPv4IsDoubtedAndAMoveToOneFamilyIsNot`.
