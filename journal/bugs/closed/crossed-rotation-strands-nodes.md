# A change of keys that crosses a publication strands newcomers

Fixed, if one of that publication's signers stays. [The bound on the timer's key](../../timers-key.md) caused it, and a tester of that found it before a release.

## How it showed

Bob was replaced at a node that was cut off. Meanwhile Alice and Bob cured a loss, and the timer ran. After the heal the running nodes kept the cure, since the timer's file repeated it. The node that had been cut off, and a newcomer, refused every file of the timer, and stayed halted.

## Cause

Nodes dropped the cure's own file, which had lost a signer. So nothing that a peer could give backed the timer's.

## Fix

Nodes keep and pass on such a file. It still has no say by itself. But a timer's file is also judged against it, if it has the signatures of the list that the last change replaced, one of them by a key that stays.

| Option | Verdict |
|---|---|
| Drop the timer's repetition too | All nodes would agree, and all would halt again |
| Any file of the replaced list will do | Replaced keys would have power again, for a thief of the timer's |

## Tests

`TestATimerPassesOnAFileThatAChangeOfKeysHasCrossedOnlyIfOneOfItsSignersStays`, `TestACrossedFileNeedsTheSignaturesOfTheListThatWasReplaced` and `TestACrossedFileRenewsNoAllowance`. The model of mergers missed it, since it never removes a key that has signed. `TestNodesAgreeWhateverAChangeOfKeysHasCrossed` does.

## What failed

The first version crashed daemons that were given a file twice. The tester's script showed that, as an empty status, and the new model then did too. The model also found that a timer may have repeated only some of the crossed files, or one that a later file had replaced. Its last failure, 1 in 400 histories, had over four crossed publications, so it now makes at most four.

## Cost

A thief of a publisher's key, the timer's and enough just-replaced ones can publish settings. [Some cases are left](../open/crossed-file-loses-all-signers.md).
