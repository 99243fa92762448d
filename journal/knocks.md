# Knocks in every small network

## Problem

Six bugs had one cause. From 1,024 to 4,096 prefixes a node had neither strangers nor knocks, so it could not test its port. One visit counted for good, as did a router's word, and no visit counted as a closed port. So `status` was wrong after [a move](bugs/closed/closed-port-stays-reachable.md), [a growth](bugs/closed/k16-grown-network.md), [a late forward](bugs/closed/late-forward-unnoticed.md), [a mapping](bugs/closed/mapped-port-called-reachable.md) and [a restart](bugs/closed/restart-makes-closed-port-reachable.md), and [a closed home announced itself](bugs/closed/restart-opens-closed-nat.md).

## The rule

- Peers knock under 6,144 prefixes, and say so by a flag in their lists. Where most say so, silence means a closed port.
- "Reachable" needs a proof of the last two minutes.
- Under 4,096 prefixes a stranger of the first five minutes counts only together with a knock.
- A stranger that has been answered is a contact, up to 20 a second. The property test found that otherwise, among 12,000 prefixes, contacts of the last run renew their holes and pass for strangers for minutes on end.

## Options

| Option | Verdict |
|---|---|
| A cure at the home alone | None exists. At 80 draws a second among 1,100 hosts it calls each every 14 s, so a closed NAT lets in the same packets as an open one. |
| Knocks without the flag | A closed home hears no knock, so it can't tell its port from peers of 0.7.1. |
| A knock makes a node "reachable" at any size | A NAT that filters by IP address lets knocks in. Among 3,500 prefixes only half of the peers would get through it. |
| Any ping from another port is a knock | Built. The filter of contacts errs for some callers, and a restarted node among 1,024 prefixes called itself reachable. A knock must now have its zero nonce. |

## Cost

- From 1,024 to 4,096 prefixes a home behind a NAT that filters only by IP address is now announced, though its `status` says "not known". By arithmetic, 44 to 90% of its peers get through.
- In that range an open node also says "not known" until one real stranger has come.
- One peer that falsely echoes an advertised address can delay "reachable" by two minutes.
- An open node of a small network asks for a knock about once a minute.
- Where no peer knocks or says so, as among earlier releases or on a custom `Transport`, one visit still keeps a node announced.

The testers' played peers knock as 0.7.1 does. A patch (`journal/finds/knocks.patch` at eae55c50) has them follow today's protocol.

Until 0.9.2 an advertised address was still announced under 4,096 prefixes though no knock came, as a public one was. [That locked newcomers out](bugs/closed/closed-addresses-lock-newcomers-out.md). The reason had been this: Small networks of firewalled servers run through the holes of their own calls, and an upgrade would halt them. `status` calls such an address reachable only [if a contact lies](bugs/closed/liar-confirms-advertised-port.md).
