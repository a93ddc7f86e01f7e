# certified-cuts-not-admitted

It came with 44f8d986, for clusters of 6, 9 or 12 and so on, and was never released. Seed 3,795 showed it at 4631beef.

**How it showed.** Of six controllers, four had missed some cuts. They fetched every later block whole and voted for it, so the log went on. But their lanes stood still, and one of them could not commit its rejoin in 30 s.
It complained of nobody, so the term did not end either.

**Cause.** A voter fetches a block at f+1 prepare votes. It used to admit a cut at as many acks, and so found its place again. At these sizes that had come to need one more.

**Fix.** A certificate admits the cut of its block. The models in spec do not have that step.

**Test.** `TestVotersOfNineThatMissedCutsFindTheirPlaceByACertificate` in lab/sim.
