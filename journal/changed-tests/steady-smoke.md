# The benchmark's test of a build's own rate

`TestEveryUseIsServed` wanted 40 rounds in 4 s of the one build that asks for 20 a second. It failed once in a whole CI run, with 28. The machine had stalled: in the same 4 s a plain call of `Sample` took up to 252 ms.

The check is there to show that a build's own `rounds` reaches its client, and speed belongs in benchmarks. So it now wants 24, which no build at the default of four a second can make. **That is a looser limit, and nobody else has read the change.**
