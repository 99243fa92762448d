# Rival changes of publishers split a network until both lists sign

Fixed by [numbered lists of keys](../../key-succession.md). Known from the design of signed files. The sections before "The redesign" describe dc743fb.

## How it showed

Two files that name different publishers leave each node with the list that it took.

## Cause

Neither list in force has signed the other's file. And where one had, the node still took it for an old draft.

## What is mended

A second reader saw that no thief is needed where keys that stay in both lists have signed both rivals. The higher edition now settles those, also after either side has published more files. The winner must not have an earlier list, a dropped key or fewer signatures needed, and the node must know the list that both replaced. Twelve daemons that had replaced one key in two ways then had one file a minute after their cut ended.

It costs the loser's new key, which the publishers can add again. A node whose first file is the loser stays with it.

## Why no fix seems possible for the rest

To reunite, one side must leave a change that it has taken, for a rival that only the replaced keys have signed. A thief of those keys can make the same file at any later time, so [that rule gives them their power back](../open/k29-late-node-captured.md#why-no-fix-seems-possible). Allowing it for only some minutes after a change would cover neither a longer split nor the thief who is the reason for the change. None of these rules was built.

A change loses neither to [an everyday file](rival-undoes-key-change.md) nor to [an old draft](old-draft-revives-key.md). Both sides go on sampling each other, as long as their floors allow.

## The redesign

Nodes still can't settle rivals, but signers now prevent them. A change needs a majority, and each key signs for one proposal at each rotation. Rivals that are made on purpose are united by a change that most of both lists sign.

## Tests

`TestSignersWhoAreCutOffFromEachOtherCompleteOnlyOneChange`, `TestAnAbandonedDraftPreventsNoChange` and `TestAChangeThatMostOfBothSignUnitesRivals`.
