# A tester of 0.9.3's changes

A model that wrote none of them had half an hour, on real daemons. It saw no stale peer, wrong vote, unmarked dependent round, or service late in a cut.

- **Two finds:** [a full disk after a clear](bugs/open/clear-then-full-disk-stops-a-voter.md), which is open, and [a stall that let a held round pass](bugs/open/when-due-misses-refusal.md#what-is-mended), which is mended. That mend has had no tester.
- **25 earlier fault scripts** passed unchanged. They are those on stale peers, rounds and cuts that touch the changes.
- **Its own trials passed:** 18 readers of `WhenDue` under stops and a cut; 342 kills around `SetReply`; pauses through two cuts; and state carried to 0.9.2 and back.

## Leads

- The recorder's checker flags three rules on 0.9.2 and 0.9.3 alike. It is older than [the margin for freezes](ages.md). One rule holds by the times on the wire. The other two, of which one saw a poll's peers stated as 27.9 s old, were not traced.
- Its runs with 0.9.3 lost 1 vote of 83 and 1 of 49 under one rule, and that of 0.9.2 none of 24. The cores were shared, and it was not traced.
- It did not try the saved term on a slow or restored disk, a starved daemon that drops requests, or a large launch.
