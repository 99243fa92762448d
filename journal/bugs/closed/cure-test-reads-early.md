# A test of signed files failed once in twenty runs

Fixed. Found by running each test of the root package many times.

## How it showed

In history 10 of `TestTheNextSerialCuresAnyHistory` a node refused a file: "it has serial 2, and serial 16777217 is in force", or "it is signed by 0 of the publishers in force". That happened in 14 of 350 runs.

## Cause

The test was wrong. It signs each file by what a node's status says, and expects the node to take it. A file from a peer enters the chain when it arrives, and is put in force at the sampler's next step. A node that holds packets back also reads between those steps. In each of 11 failures that were traced, the status was still one file behind the chain. The refusal was right.

## Fix

The test reads the status once the chain's newest file is in force, and fails if that takes over two seconds. Its histories and its other checks are the same. History 10 then passed 400 runs of 400.

These runs had a cheap stand-in for the nodes' own signatures, which makes them four times as fast.

## Cost

None.
