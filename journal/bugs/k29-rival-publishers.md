# Rival changes of publishers split a network until both lists sign

Open. Known from the design of signed files.

## How it showed

Two files that name different publishers leave each node with the list that it took.

## Cause

Neither list in force has signed the other's file.

## Why no fix seems possible

To reunite, one side must leave a change that it has taken, for a rival that only the replaced keys have signed. A thief of those keys can make the same file at any later time, so [that rule gives them their power back](k29-late-node-captured.md#why-no-fix-seems-possible). Allowing it for only some minutes after a change would cover neither a longer split nor the thief who is the reason for the change. None of these rules was built.

What is mended is that a change loses neither to [an everyday file](rival-undoes-key-change.md) nor to [an old draft](old-draft-revives-key.md). Both sides go on sampling each other, as long as their floors allow.

## Left to try

A second reader refuted the argument in part. Where keys that stay in both lists have signed both rivals, no thief is needed, and the nodes still stay apart. The digest could settle rivals that the list in force approves, and that bring back no dropped key.

## Test

`TestRivalChangesOfPublishersStayApart`. `TestAFileThatBothSidesSignReachesBothSides` holds the cure.
