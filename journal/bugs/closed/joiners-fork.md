# Honest joiners replaced blocks of the example chain that were final

Fixed in 8c6c1d0 and f9ee253. Found by a tester of the chain and the adapter.

## How it showed

98 validators joined 22 that had 30 final blocks, from 150 ms away. Over 60 of them finalised their own blocks at old heights. With 44 joiners the chain halted.

## Cause

A node took itself to be behind only if 11 of 20 votes said so. Where most validators are new that seldom happens, so joiners built on their old tips, and those blocks reached the others first.

## Fix

`snowman.Joiner`. After each start, with an empty disk or an old one, a validator makes no block. If any vote of its last 20 polls calls a block above its tip final, it takes only the blocks that most such votes name, from anyone who has them. That needs no trust: any key may make a block, and these still need their streak and backing.

It had joined once it finalised a block made after its own start, which [was wrong](early-joiners-fork.md), and it [overlooked its own old blocks](returners-fork.md). A launch or a restart of all has no such block, so it has also joined after 5 to 20 s in which nobody names a block that it lacks. That time grows with the network, so that those who hear of the founders can pass their blocks on. Liars can name blocks and send none, so the wait for those ends after 20 s, or 5 minutes with an empty disk. It never ends while [more prefixes than liars hold](returners-chance-fork.md) call such a block final.

In the tester's case the joiners were level with the founders after 49 s.

## Test

`TestACrowdOfJoinersKeepsTheFoundersChain` has 44 to 250 joiners, blocks that take up to 25 s to come, and liars with a nearer chain of their own. Without the joiner, four of its five cases fork or halt. `TestLiarsWhoSendNoBlockDelayARestartOfAllByUnderAMinute` and `TestAJoinerWaitsForEverOnlyForMoreFoundersThanLiarsCouldBe` bound the waits.

## Cost

The first block after a launch or a restart of all comes 5 to 20 s later. A liar can delay a launch by 5 minutes. One that keeps sending backdated blocks after a restart of all keeps the others from making any, since that looks like a long history; the example lets any key fill the chain anyway. [Two cases stay open](joiners-few-founders.md).

## What failed, or was not built

These were reasoned about, not built.

- **Waiting only for more votes than liars would have.** The founders here are 18%, and would be fewer among more joiners.
- **A flag for founders,** without which a new disk makes no block until it has finalised a new one. It would stop every launch that follows the earlier manual, and needs the flag again after a restart of all. Nor does it stop one liar among the joiners from offering the rival blocks.
