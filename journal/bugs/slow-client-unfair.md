# A slow client is served unfairly under the floor

Open. A tester of losses found it on real daemons.

## How it showed

At a reach of 75%, all 20 clients that waited for their nodes and then took one round a second were served briefly. Six got over 15% from attackers, at worst 18.3%.

## Cause

`view/need.go` assumes 80 samples a second of an idle node, and counts refused calls. The gate takes both for samples that are used. A slow user beside a fast one is not judged at all.

## What was tried

[A gate that judges only its draws](../gate-by-draws.md), which is unfinished.

## Test

`TestSlowClientThatWaitsCanBeServedUnderTheFloor` is expected to fail.
