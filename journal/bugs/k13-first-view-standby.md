# A node that has just begun to serve returns peers on standby

Open. It was a known limit, for which five black-box checks were loosened: see [k33-audit-checks](k33-audit-checks.md).

## How it shows

Six of 65 modelled nodes have been on standby for a minute, and the floor can spare them all. Older voters never return them. Eight newcomers gave them 1.1% of their first 10 s, and nothing after 30 s. Those peers are live and verified, but give no vote.

## Cause

A node passes a peer over only as far as its account of draws allows. An answered try enters that account at once, and a silent one 4 s later, which is as long as a whole proof takes. So a first view seats everyone.

## What was tried

Going by the account from the start [gave attackers up to 23.8%](../gate-and-standby-read.md) of the first second, where seating everyone gives 10.4%. Nothing else was tried. Waiting for the silent tries would cost every start 4 s.

## Test

`TestANewcomerReturnsPeersThatHaveLongBeenOnStandby`.
