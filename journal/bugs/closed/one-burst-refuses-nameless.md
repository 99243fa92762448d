# One nameless burst had a nameless application refused for minutes

Fixed. It came with the refusal of callers that repeat seats, and was never released. Found by a tester of that fix, on real daemons.

With 24% lost, five calls of `peersample sample -n 1000` made 6 of 6 daemons refuse an even nameless caller for over 195 s.

**Cause.** All nameless callers have one account, which is held to its worst for 150 s.

**Fix.** That account refuses only the rounds that repeat a seat, unless the nameless still take over 320 samples a second together.

**What is left.** A named caller that takes 1,000 a second for 40 s and then 80 is refused for a minute or more. Its window does lack the margin, though the refusal comes too late to mend that.

**Test.** `TestOneNamelessBurstCostsANamelessUsualCallerOnlySeconds`.
