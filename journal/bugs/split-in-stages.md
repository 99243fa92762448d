# A split through the prefixes that comes in slow stages forks the example chain

Open. Found by a tester of the chain, with a first stage of three minutes, [which is mended](roll-strikes-other-side.md).

## How it shows

In a test. Two validators share each prefix. For over four minutes each half hears only enough of the other half to go on, and strikes the rest off its roll. Then the split becomes whole, and a half is enough by itself.

## Cause

To one validator, the first stage looks just like a crash of those hosts for good. A roll that never struck them off would end the fork, and would halt every chain with shared prefixes once 28% of all the hosts that it ever had were gone. The time only moves the line between the two, and a longer one halts a chain under a churn of 3% a minute. Validators would have to agree on the roll, by keeping it in their blocks. That was not built: it is the list of validators that the example leaves to its user.

The other side of the line: if over 28% of the hosts fall silent for good within 8 minutes, while their prefixes stay, the chain halts. So it does if over half are killed in that time and replaced by others in the same prefixes, with both a new address and a new node ID. The log says to lower the floor. The last release went on.

## Test

`TestHalfHasEnoughAfterAFirstStageOfSixMinutes` shows the fork, and `TestOneOfTwoValidatorsInEachPrefixFinalisesNothingAndSaysWhy` the halt.
