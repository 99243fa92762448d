# No defence of a voter may renew itself

Five bugs had one shape: a defence caused the sign that kept it on. These are the states in which a voter spaces, sheds, rations or holds back.

| State | Starts with | Ends |
|---|---|---|
| Spacing | A poll's lost tail, or a high reading | After 45 s. Neither renews it |
| Spacing | Twelve repeated challenges in a step, or a strained link | 45 s after the last. Spacing delays no challenge by the second that a repeat takes |
| A limit on replies | Two timings that agree, behind a queue of the node's own | When a trial finds room, or a minute after the last timing. No caller renews it |
| Ignoring repeats | A high reading | With a usual one. A lasting delay becomes usual by 50 ms a trial |
| Shedding old queries | A lane that is full, or does not shrink | After 4 s. Shedding does not renew it |
| Shares of the open rate | Over 1,000 queries a second | After 4 s |
| A ration of polls | Two strained cohorts in a row | After 8 calm seconds |
| The brake | Two overloaded steps in a second | With a step that is in time |

Each was switched off in turn, in a copy, and the tests in virtual time were run on their usual seed. None cost more than it saved, so none was deleted.

| Without | Where it matters | With, and without |
|---|---|---|
| Any spacing | A policer: own votes; rounds refused | 100, 73%; 0, 700 |
| Spacing after a lost tail or a high reading | The same votes | 100, 84% |
| Spacing on a strained link | A link that is a little short, of what fits | 88, 85% |
| A limit on replies | A thin link with a queue of 1 s | 93, 0% |
| Ignoring repeats that crossed their reply | Recovery from an upload, on two links | 2, 6 s; 11, 7 s. A slow link gets needless replies |
| Shedding echoes on a limited link | A flooded shaper | 100, 96%, which is within the scatter |
| Shedding repeats while votes lack room | A thin link | 93, 62% |
| Shedding repeats beyond the quotas | One heavy caller on a thin link | 55, 38% |
| Shedding old queries | A slow application, of what it can answer | 99, 0% |
| Shedding its repeats | The same | 99, 71%. But 63, 75% under a flood within the quotas |
| Shares of the open rate and the budget | A crowd beside a flood | 100, 45% |
| A ration of polls | 12 slow hosts at four times their limit: good polls | 52, 25 |
| The brake | A node that is short of CPU: good polls | 913, 44 |

These runs have no real busy core, where spacing [once cost votes](bugs/closed/spacing-holds-challenges.md).

`TestAMinuteAfterAnyPassingFaultAVoterGetsAndGivesItsVotes` tries eight kinds of fault, with seeded lengths, paces, timeouts and round trips. It wants 99% of the votes each way. A first version compared with the time before the fault, and passed on the old code, whose fast voters had lost half of their votes by then with no fault at all.
