# Where the time goes in the main job

The main job is `tessellate`: 50,000 nodes start together under attack, take 80 samples a second each, restart, and heal after a split.

## The question for 16 hosts

This section was written before the run.

**Does a real one-core host carry 100 daemons with room to spare, and where does its time go?** That decides whether 50,000 daemons need 500 hosts or 1,000. One machine of 32 cores has shown what a core carries on loopback. It can't show the tunnel, the hypervisor's theft and the slower processors, which [broke Steady at 100 a host](full-size-on-hosts.md#the-question-for-1000-hosts) in all three earlier runs. Sixteen is the fewest that relay along rows and columns as the large run will.

The run is `host tessellate --nodes 1600 --seed 830201 --gather 250ms --relay`, with MTU 1,500 and the two preparations in the lab's manual. It should take 14 minutes, or 4 core-hours. *Room to spare* means that every promise holds on sound hosts, and that the median host's busiest 10 s stay under 75%, since a larger network's starts are dearer.
