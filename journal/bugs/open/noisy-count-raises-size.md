# A memory that is nearly all dead can raise a node's requirement over the network

Open. Found by [running seeded tests on other seeds](../../seeded-tests.md#twenty-fresh-seeds), in the core's model. It was not tried on daemons.

## How it shows

A test puts 15,000 dead prefixes straight into the memory of a node that serves among 200. 4 of 80 nodes then required 203 to 289 prefixes, for 160. Two of them still refused 25 minutes later, and would until their size was reset.

No way is known to bring such a memory about, since a list that is 99% dead fails its audit.

## Cause

Each answer then stands for 76 prefixes, so a count is very noisy. The usual size stayed at 200, but the node adds what that may lack (`Unsure` in `reach/size.go`), which such a count raised by up to four fifths. Only a later count lowers it, and a node counts its size only while it serves.

## What is left

A count that is too noisy to raise the size could be kept from raising that allowance too. It was not built, since the allowance is what stops [a size that was counted among the dead](../../one-size.md) from being too low.

## Test

`TestMemoryOfNearlyAllDeadCanRaiseTheRequirementOverTheNetwork` is expected to fail.
