# Timed cuts pass 15% in windows with few samples

Open. It was a known limit, which a tester showed on real daemons.

## How it showed

Daemons started with 83% of the prefixes in reach, and had 72% from their first round on. They served for about 8 s. 10 and 19 of 150 had over 15% in those few hundred samples. No window that was half full passed 13.2%.

## Cause

A node may start just over its floor, where attackers have 12%. A short spell deals little more than one view, whose share strays by about 1.6 points.

## What is left

No fix can be whole. Whoever cuts decides how few samples a window has, the node can't tell who is hostile, and any random stream passes 15% in some short stretch. Starting only well over the floor would make it rarer, and keep nodes from serving in networks that meet their floor. That was not built. [More tries in a suspected cut](k21-late-notice.md) end a spell sooner, but leave it as few samples.

## Test

`TestShortSpellOfServingCanPassTheBoundByChance` shows it.
