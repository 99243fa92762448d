# The testers' older scripts

Twenty-two scripts that once showed a bug no longer run, because what they set up has changed. These tests hold their cases. A model that wrote none of them matched each to the script's note, mostly by the test's name and its bug's page. It added the two that are marked as new.

## The example chain

These give the chain no genesis file. [Certificates](finality.md) have since replaced finality by polls, so the forks are tried against that rule.

| Script | Test |
|---|---|
| [emptied-disk-void-votes](bugs/closed/emptied-disk-void-votes.md) | `TestAValidatorStopsIfItsDaemonDoesNotPublishIt` |
| [stale-node-id](bugs/closed/stale-node-id.md) | The same. No vote names a node's ID any more, so only the published key can be stale |
| [far-validator](bugs/closed/far-validator.md) | `TestOnePollBringsARunOfBlocksOverOneConnection` |
| [first-start-full-disk](bugs/closed/first-start-full-disk.md) | `TestAFirstStartOnAFullDiskLeavesNothingBehind` |
| [joiners-fork](bugs/closed/joiners-fork.md) | `TestOnlyATrueCertificateFinalises`, `TestANewcomerChecksEveryCertificateAcrossAHandover` |
| [power-cut-fork](bugs/closed/power-cut-fork.md), [vote-before-disk](bugs/closed/vote-before-disk.md) | `TestAVoteIsShownOnlyAfterItsSyncHasReturned`, `TestABlockIsFinalOnlyAfterItsSyncHasReturned` |
| [slow-link-stuck](bugs/closed/slow-link-stuck.md) | `TestANewcomerOnASlowLinkGetsEveryBlock` |
| [small-deadlock](bugs/closed/small-deadlock.md) | `TestATieAmongValidatorsWhoAllPollEachOtherEnds` |
| [split-fork](bugs/closed/split-fork.md) | `TestASplitOfOverAThousandHostsForksNothing` |
| [standby-halt](bugs/closed/standby-halt.md) | `TestAValidatorIsOnStandbyOnlyWhileMostOfItsPeersAreAhead`, in which a refusal ends standby |
| [k31-block-port](bugs/closed/k31-block-port.md) | `TestOneHoldersIdleConnectionsKeepNobodyFromABlock` |

## Signed files, floors and the API

| Script | Test |
|---|---|
| [cure-is-a-no-op](bugs/closed/cure-is-a-no-op.md) | `TestTheRunbookCuresALossThatLeavesTheFloorAsItIs` |
| [cure-leaves-family-floor](bugs/closed/cure-leaves-family-floor.md) | `TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo` |
| [refused-release-gets-out](bugs/closed/refused-release-gets-out.md) | New: `TestAFileThatPublishRefusedDoesNotComeIntoForceAtARestart`. The runbook no longer writes a node's local file |
| [rival-undoes-key-change](bugs/closed/rival-undoes-key-change.md) | `TestNoFileOfTheSameSerialUndoesAnUnnumberedChange`, `TestTheRunbookPassesDraftsAlongAndReplacesKeysForGood` |
| [floor-step-drops-usual-size](bugs/closed/floor-step-drops-usual-size.md) | `TestNoFloorAloneLetsANodeServeInACut`, `TestTheTimerMovesAFloorByAFiftiethAndConfirmsNoneThatIsTooLow` |
| [cap-step-halts](bugs/closed/cap-step-halts.md) | `TestPublishCountsUnderTheCapThatItsFloorBrings`, `TestANewFloorHaltsNoNodeThatHasAMap` |
| [one-family-sets-floor](bugs/closed/one-family-sets-floor.md) | `TestANodeWithOneFamilySuggestsNoLowerFloor`, `TestCompareTakesNoLowerFloorFromOneFamily` |
| [rehearsal-files-are-real](bugs/closed/rehearsal-files-are-real.md) | `TestAPublicNodeTakesNoFileOfARehearsal` |
| [change-waits-a-second](bugs/closed/change-waits-a-second.md) | New: `TestAChangeOverTCPWaitsForNothing` |
| [old-state-no-usual-size](bugs/closed/old-state-no-usual-size.md) | `TestAGrowthThatWasMissedIsLearnedAtANewcomersPace`, `TestNoDowntimeLowersTheUsualSize` |
