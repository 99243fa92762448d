# A disk of ghosts

Not a bug any more. A reader of the serving rule once saw a restart take 6 minutes with 100 live prefixes among 18,000 dead ones, and its test had since been lost.

`TestDiskOfGhostsIsNoWorseThanNone` restores the case: with seeds, a start takes at most 3 s longer than with no disk. Over 30 seeds it took 8 s among 100 prefixes, and at most 11 s among 1,000.

With no seed and no caller, the disk is the only way in, and is tried with 64 pings every 8 s. Among 100 live hosts, 29 of 30 starts then took under 50 s, and one 121 s. Without the disk that node would never start.
