# Homes in one /16 use up the visits that test a port

Open. Found by a tester of homes. No fix has been tried.

## How it shows

Among 24 public nodes, one /16 has eight homes whose routers give each peer another port. Two more forwarded homes there were not sampled in 200 s. Five neighbours suffice.

## Cause

`Learner.Wants` judges the port that a challenge comes from, which for such a home is never the one that is remembered. So peers say Wanted for ever, and each time the home asks for a visit. That empties the peers' rations, and a node counts each visit that was withheld against its port.

## What to try

A refused favour is no evidence, so a peer should say that it has pinged. That changes the protocol.

## Test

`TestNeighboursUseUpTheVisitsThatAHomeNeeds`, in which a peer grants 3 visits of 100.
