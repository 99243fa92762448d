# Under the tactic `rekey` no lie counts, so the test kit passes a wrong rule

Fixed. Found by a tester of the connectors.

## How it showed

In `liars` and ten other built-in scenarios, about 100 of 11,600 attackers' votes counted. A rule that believes any 4 of 20 peers passed on three seeds of three.

## Cause

A fake sealed its vote with its key of the moment, which changes every 3 s. The node had verified an earlier one, and rightly dropped the vote.

## Fix

Where nodes poll, a fake keeps a key for as long as the victim may ask under it, which is 30 s from its last answer to that victim. It still shows different victims different keys. That holds in the kit, and in the testbed with `vote_every` or a program. The simulator does not poll, and is unchanged.

## What failed

A reply under each key that the victim had lately been shown: 180 of 649 lies counted. A query does not name its key, and a caller gives a ballot up after a few bad replies. So a real attacker could not do that either, and must choose between changing a key and voting.

## Which of our results rested on it

None that we found. We searched the tree and the journal for runs that both poll and use `rekey`:

- `voting`, `voting-fast` and `voting-idle` never had the tactic, and the simulator makes no polls.
- The guide's `split.toml` does not have it. The example chain and the benchmarks do not use the lab's attackers' votes.
- `TestOneSeedGivesOneHistory` has it, and claims only that a run repeats. It passes now that its lies count.

## Tests

`TestLiesCountUnderEveryTacticOfTheLiars` and `TestAFakeThatIsPolledChangesOnlyAKeyThatItsVictimCannotUse`.

## Cost

In a small network that polls, a victim asks each fake so often that it seldom sees a key change. `Run` does not yet fail a test whose lies were all dropped for some other reason.
