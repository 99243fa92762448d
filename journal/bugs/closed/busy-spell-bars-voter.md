# In a loss, a few minutes short of CPU have a prompt voter refused for an hour

Fixed. A tester who checked the record of real daemons found it.

## How it showed

At 23% lost, 12 daemons shared a core with busy loops for 4 minutes. Each had one schedule of four polls a second, with a prompt reader. When the CPU had been back for 75 s, all 12 nodes served, and all 12 voters were told that they were too slow.

## Cause

A node that is short of CPU rations its polls, and a refused poll spends no ration. So the voter asked for 80 samples a second while refused, and took 20 while served. That is the sign of [a retrier](retrying-slow-caller-unfair.md), and a schedule never makes the pause that would clear it.

## Fix

A node notes how late its own steps are when it takes a user for a retrier. If that is 10 ms or more, on average over 8 s, the judgement ends once they are a quarter as late. That covers a reader on the same busy host too. With this rule alone, all 12 voters were served again within 10 s.

To count rationed polls toward the pace would serve a voter on 20 samples a second, with less margin. Not to judge such stays would give it a short spell in every minute of the shortage. We built neither.

## Cost

A true retrier gets one more short stay after each shortage in which it was judged.

If three refusals in a row calm the host within 30 s, the user's own rounds make it busy, as under a very tight CPU quota. The user then stays refused as a retrier does, since the node can't see that a quota has been raised.

## Test

`TestCallerThatABusyHostSlowedIsBackWithinAMinuteHoweverLongAndOften`. `TestLatenessThatDoesNotEndExcusesNoRetrier` holds the other side.
