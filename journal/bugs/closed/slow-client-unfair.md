# A slow client is served unfairly under the floor

Fixed. A tester of losses found it on real daemons.

## How it showed

At a reach of 75%, all 20 clients that waited for their nodes and then took one round a second were served briefly. Six got over 15% from attackers, at worst 18.3%.

## Cause

`view/need.go` assumes 80 samples a second of an idle node, and counts refused calls. The gate takes both for samples that are used. A slow user beside a fast one is not judged at all.

## Fix

[The gate now judges only its draws](../../gate-by-draws.md), and each user has an account of its own pace. None of the 20 clients is served. The cost is that slow callers get nothing under the floor, even beside a fast one.

A caller that retries fast and takes its rounds slowly looks like a usual one until it has been served. It gets a few rounds after each trial, and the trials grow to 50 s. [That is still open](retrying-slow-caller-unfair.md).

## Test

`TestSlowCallerGetsNothingUnderTheFloorAndIsToldWhy`.
