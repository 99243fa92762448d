# The testers' older scripts

Twenty-two scripts that once showed a bug no longer run, because what they set up has changed. These tests hold their cases. A model that wrote none of them matched each to the script's note, mostly by the test's name and its bug's page. It added the two that are marked as new.

## The example chain

These give the chain no genesis file. [Certificates](finality.md) have since replaced finality by polls, so the forks are tried against that rule.

| Script | Test |
|---|---|
| [emptied-disk-void-votes](bugs/emptied-disk-void-votes.md) | `TestAValidatorStopsIfItsDaemonDoesNotPublishIt` |
| [stale-node-id](bugs/stale-node-id.md) | The same. No vote names a node's ID any more, so only the published key can be stale |
| [far-validator](bugs/far-validator.md) | `TestOnePollBringsARunOfBlocksOverOneConnection` |
| [first-start-full-disk](bugs/first-start-full-disk.md) | `TestAFirstStartOnAFullDiskLeavesNothingBehind` |
| [joiners-fork](bugs/joiners-fork.md) | `TestOnlyATrueCertificateFinalises`, `TestANewcomerChecksEveryCertificateAcrossAHandover` |
| [power-cut-fork](bugs/power-cut-fork.md), [vote-before-disk](bugs/vote-before-disk.md) | `TestAVoteIsShownOnlyAfterItsSyncHasReturned`, `TestABlockIsFinalOnlyAfterItsSyncHasReturned` |
| [slow-link-stuck](bugs/slow-link-stuck.md) | `TestANewcomerOnASlowLinkGetsEveryBlock` |
| [small-deadlock](bugs/small-deadlock.md) | `TestATieAmongValidatorsWhoAllPollEachOtherEnds` |
| [split-fork](bugs/split-fork.md) | `TestASplitOfOverAThousandHostsForksNothing` |
| [standby-halt](bugs/standby-halt.md) | `TestAValidatorIsOnStandbyOnlyWhileMostOfItsPeersAreAhead`, in which a refusal ends standby |
| [k31-block-port](bugs/k31-block-port.md) | `TestOneHoldersIdleConnectionsKeepNobodyFromABlock` |

## Signed files, floors and the API

| Script | Test |
|---|---|
| [cure-is-a-no-op](bugs/cure-is-a-no-op.md) | `TestTheRunbookCuresALossThatLeavesTheFloorAsItIs` |
| [cure-leaves-family-floor](bugs/cure-leaves-family-floor.md) | `TestOneFamilyHasNoFloorOfItsOwnAndIsToldSo` |
| [refused-release-gets-out](bugs/refused-release-gets-out.md) | New: `TestAFileThatPublishRefusedDoesNotComeIntoForceAtARestart`. The runbook no longer writes a node's local file |
| [rival-undoes-key-change](bugs/rival-undoes-key-change.md) | `TestNoFileOfTheSameSerialUndoesAnUnnumberedChange`, `TestTheRunbookPassesDraftsAlongAndReplacesKeysForGood` |
| [floor-step-drops-usual-size](bugs/floor-step-drops-usual-size.md) | `TestNoFloorAloneLetsANodeServeInACut`, `TestTheTimerMovesAFloorByAFiftiethAndConfirmsNoneThatIsTooLow` |
| [cap-step-halts](bugs/cap-step-halts.md) | `TestPublishCountsUnderTheCapThatItsFloorBrings`, `TestANewFloorHaltsNoNodeThatHasAMap` |
| [one-family-sets-floor](bugs/one-family-sets-floor.md) | `TestANodeWithOneFamilySuggestsNoLowerFloor`, `TestCompareTakesNoLowerFloorFromOneFamily` |
| [rehearsal-files-are-real](bugs/rehearsal-files-are-real.md) | `TestAPublicNodeTakesNoFileOfARehearsal` |
| [change-waits-a-second](bugs/change-waits-a-second.md) | New: `TestAChangeOverTCPWaitsForNothing` |
| [old-state-no-usual-size](bugs/old-state-no-usual-size.md) | `TestAGrowthThatWasMissedIsLearnedAtANewcomersPace`, `TestNoDowntimeLowersTheUsualSize` |
