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

None was deleted. Each has tests of a fault in which it saves votes, but the node was not measured anew without each.

`TestAMinuteAfterAnyPassingFaultAVoterGetsAndGivesItsVotes` tries eight kinds of fault, with seeded lengths, paces, timeouts and round trips. It wants 99% of the votes each way. A first version compared with the time before the fault, and passed on the old code, whose fast voters had lost half of their votes by then with no fault at all.
