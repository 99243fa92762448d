# After a launch, `status` said that too many peers were on standby

Fixed. On a devnet of 24, in which every node voted from 10 s on, it gave 54% at 13 s and 23% at 33 s, and advised asking other operators to start their applications until 45 s. The share is only shown, so no sample was affected.

## Cause

The devnet gave each daemon its reply only once that served, so all were truly on standby until then. The share is a mean over about 512 draws, and a proof makes its draws three times as fast as a serving node does. So 10 s of standby took 35 s to fade. Any network whose applications wait for `WaitReady` launches in the same way.

## Fix

| Change, by itself | Share 3 s into service |
|---|---|
| None | 54% |
| Count from the proof on (not kept; service begins 4 s later) | 13% |
| **Count only while the node serves** | 9%, with Python voters that took seconds to start on two cores |

The devnet's built-in voter also answers from its daemon's start, as the manual tells applications to, so no first view has a peer on standby. With both, the share is zero. A later change in the share still takes about 25 s to show by two thirds.

## Tests

`TestTheShareOnStandbyIsOfTheDrawsSinceANodeServes`, and the case "library node joins a devnet" of the lab's command.
