# On a host with two uplinks, the address in `status` changes back and forth

Fixed. The case is after issue 619 of zerotier/ZeroTierOne.

The node kept only the last address at which a peer had seen it. It now [keeps each](../../named-targets.md), and shows the oldest that is open.

## Test

`TestHostWithTwoUplinksShowsOneAddressUntilThatIsGone`.
