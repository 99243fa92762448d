# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here belong to the commits that they name;
today's are in [docs/results.md](../docs/results.md).

The main job first worked end to end at `1accaed68e66`, tagged `first-working`. Speed is measured against it.

| File | Decision |
|---|---|
| [starting-design.md](starting-design.md) | What was decided before any code, from a coarse model |
| [slots.md](slots.md) | Tenures that speed can't buy; draws a second |
| [admitting-tips.md](admitting-tips.md) | Which hearsay enters the memory |
| [catching-up.md](catching-up.md) | When a newcomer may serve |
| [crawl.md](crawl.md) | One crawl in place of one for each seed, and what a cold start costs |
| [faster-joins.md](faster-joins.md) | What the slowest newcomers were waiting for; packed lists |
| [saved-memory.md](saved-memory.md) | When a restart may trust its disk; `reset-reach` |
| [overload.md](overload.md) | Replies that a flood can't displace |
| [cut-off.md](cut-off.md) | When a node refuses, and the threshold |
| [evenness.md](evenness.md) | Crowds, neighbours, begging and relaying |
| [reachability.md](reachability.md) | Learning the address, and telling NAT from a forwarded port |
| [ranking-cost.md](ranking-cost.md), [handshake-cost.md](handshake-cost.md), [wakeups.md](wakeups.md), [api-cost.md](api-cost.md), [drop-path.md](drop-path.md), [speed.md](speed.md) | Where the CPU goes |
| [discv5.md](discv5.md), [baselines.md](baselines.md) | What we compare with |
| [state-on-disk.md](state-on-disk.md), [asmap.md](asmap.md) | The key and memory files; grouping by AS |
| [simulator.md](simulator.md), [testbed.md](testbed.md), [judging.md](judging.md) | The lab |
| [real-hosts.md](real-hosts.md) | Where a one-core host's time goes |
| [breaking-fairness.md](breaking-fairness.md), [fault-check.md](fault-check.md) | The independent checks |
