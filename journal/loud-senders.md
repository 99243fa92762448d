# Naming who floods

## The problem

In a trial one address sent a node 500 packets a second, and no status, log or census named it. But anyone can write any source on a packet. A table that named forged ones would have operators block the seeds that an attacker chose.

## The rule

**A packet counts against its source only if it has the node's cookie for that address.** All other requests and junk are one figure. So the trial's own junk is still not named: to the node it is the same as a forger's.

| Option | Verdict |
|---|---|
| Name all, and mark those that may be forged | An operator in a flood blocks what is listed |
| Ping a loud source | That proves that somebody is there, and not that it sent the junk |
| Count every packet | A cookie's check and two look-ups take 200 to 900 ns, and a whole packet costs a daemon about 2 µs |
| Every 32nd packet | An attacker could fit its packets between the looks |
| **A secret random one in 32, before the core sees it** | It covers queries too, and draws on none of the core's randomness, so no seeded run changes |

Only the last was built. Each look counts for the address and for its prefix, in 256 counters of Misra and Gries, which never overstate. A prefix is named only if most of its packets are not from addresses that are named. A flood that is even over hundreds of prefixes names nobody. No metric has a sender, since each would begin a series.

## Cost

`BenchmarkOverhear`, two runs on a busy core, in ns for each packet of the flood:

| Sources | Forged | Proven |
|---|---|---|
| 1 | 6 to 9 | 7 to 9 |
| 100,000 | 18 to 24 | 27 to 31 |

The second row is mostly the benchmark's own cold packets, which a daemon has just read. A daemon spent 2.1 to 2.2 µs on each packet of a short flood of pushes on loopback, so this is 0.3 to 1.5%. No two builds were compared.

## On daemons

500 packets a second with a cookie were named as 518. At the same time 2,000 with a wrong cookie, from an honest peer's address, showed as 2,051 that prove nothing. A second tester could not get an address named with a cookie that was stolen from another.

## The page

Its first run in a real browser found it 20 px too wide for a phone. Tables now scroll by themselves there.
