# Rival changes of publishers split a network until both lists sign

Open. Known from the design of signed files.

## How it showed

Two files that name different publishers leave each node with the list that it took.

## Cause

Neither list in force has signed the other's file.

## What was tried

By reasoning only. A rule that picks a winner must go by the old keys' signatures, since those are all that both sides share. A thief of replaced keys can sign a rival at any later time, and try digests until it wins. So every such rule gives replaced keys their power back. What is mended is that a change never loses to an everyday file: see [rival-undoes-key-change](rival-undoes-key-change.md).

## Test

`TestRivalChangesOfPublishersStayApart`. `TestAFileThatBothSidesSignReachesBothSides` holds the cure.
