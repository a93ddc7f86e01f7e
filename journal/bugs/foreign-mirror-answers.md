# foreign-mirror-answers

**Found by** a tester (a model), as a lead from reading the code. A test then showed it.

**How it showed.** Given the mirror of another cluster with the same switch names, `route`, `next-hop`, `diff` and `watch` printed its answers as
fresh, and exited with 0. `link` failed, and called the honest mirror a liar.

**Cause.** Those answers are the mirror's word and carry no proof, and nothing else said which cluster was meant.

**Fix.** The client names its cluster in a header of every call to a mirror, and the mirror of another refuses. A watch that meets one when it
reconnects ends.

**Test.** `TestTheMirrorOfAnotherClusterGivesNoAnswer` and `TestAWatchEndsWhenAnotherClustersMirrorTakesTheAddress`.

**Cost, and what was tried.** A header on each call. An older mirror ignores it, but mirrors are upgraded before readers. Checking a certificate at
each poll was considered: it costs signatures, and does not cover the call that follows the poll.
