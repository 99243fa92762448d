# On a far too thin link that reorders, a voter can give no votes

Open. Found by a tester of the uplink's fixes. It is in 0.8.1 too.

## How it showed

Voters had 450 kbit/s, a third of their need, with a queue of 1 or 2 s. Their packets were delayed by up to 70 ms before it, by peer. In four runs of each build, 15 of 24 gave under 5% of their votes after 50 s, and 11 of 24 on 0.8.1. Some still did after 110 s, and one refused 63 rounds. Voters whose packets stayed in order gave a third. The machine was busy.

## Cause

Not traced. It seems that no [slow trial](reordering-hides-a-full-link.md) sets a limit. No fix was tried.

Those runs are too few to tell the builds apart. [The earlier trial of a limit](swinging-delay-passes-slow-trial.md) acts only once there is one, and 16 modelled voters found theirs as soon with it as without.

## Test

`TestAFarTooThinLinkThatReordersIsFoundFullInTwentySeconds`, which is expected to fail. The model is milder than the daemons: its voters recover within a minute.
