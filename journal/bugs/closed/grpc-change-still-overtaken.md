# A far gRPC client still could not make its change

Fixed. Found by a tester of the clients. It was a hole in an unreleased fix.

## How it showed

Beside a near caller of `SetStandby`, a client 300 ms away had not made its `SetServing` after 66 tries, if its channel also carried `SetReply`. It now takes three.

## Cause

A connection remembered one refusal, and a change of any subject erased that.

## Fix

It remembers one for each kind of subject.

## Tests

`TestAFarCallerGetsItsChangeInBesideANearOne` now has the far caller vote as well.

## Cost

None. The queries of all streams on one connection count as one kind; each has one writer as a rule.
