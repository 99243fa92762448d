# `status` missed a lost forward, and blamed an open port for standby

Fixed. Found by a tester of homes.

## How it showed

- **`lost-forward-stays-fine`.** A home whose packets leave by another port than the advertised one lost its forward. After 240 s `status` still said that there was nothing to do.
- **`standby-blamed-on-port`.** A node on standby in a full prefix was told to check its open port, and not to start its application. The alert `PeersampleUnseen` held too.

## Cause

Both lay in `outcomeIn`. An address whose visits passed, through old flows, and whose knocks stayed away was `Pending` without end. And the lack of challenges counted against an address, though a node on standby has asked for it.

## Fix

Knocks have a minute from when the visits pass. On standby, and for a minute after, only the pings that a node has sent for judge its port. The alert says nothing of missing samples on standby. Nor does the advice, for 2 minutes more: the fix's tester saw it blame the port as soon as the application had started (`standby-end-blames-port`).

## Test

`TestAForwardThatIsLostBecomesUnconfirmed`, `TestAnOpenPortIsNotBlamedForTheSilenceOfStandby`, `TestANodeOnStandbyIsNotSentToItsPortForLackOfSamples`, and a series in the alerts' test.

## Cost

In a large network, a wrong advertised address is reported only once its node has left standby.

The tester also saw a closed IPv6 address stay confirmed in a small network, where one challenge through an old flow is enough. That is [the same hole](../open/closed-later-stays-counted.md) that keeps it counted.
