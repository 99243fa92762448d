# Homes that all get new addresses can stay halted

Fixed. Found when another change moved the random numbers of a test, which had passed by its seed.

## How it showed

A model had one open node and 35 homes, which came back from an outage of 5 minutes with new addresses. In 9 of 30 such outages the network still refused 5 minutes later, and the others took 33 to 63 s.

## Cause

A node without holders names its latest finds, and only a host in an unknown prefix was a find. The open node still knew most prefixes by their old addresses. So it heard of all homes and named few, and they could not meet enough peers to vote on their addresses.

## Fix

While a node refuses and under a quarter of its draws are answered, a new host in a known prefix is a find too. All 30 are then over within 30 s.

## Tests

`TestNewAddressesInKnownPrefixesArePassedOnInAHalt`.

## Cost

In such a halt, a hostile prefix can have up to four places among the finds, as an honest one can.
