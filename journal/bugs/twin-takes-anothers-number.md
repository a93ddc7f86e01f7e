# A twin took another port's number, and its flows

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A twin that was made long after the adoption renumbered the port `office`, and got its packets.

**Cause.** The port's former number was kept for good, and asked for with no look at who had it.

**Fix.** The number is forgotten as soon as another port is seen to have it or ask for it, and no patch port asks for a number that is taken. Keeping it only for a twin of the same adoption would have broken the manual's `move`, then `--shared`. A port that comes and goes while neither the agent nor a command looks is not seen.

**Test.** `lab/cases/leaks/twin-takes-anothers-number`, and `TestATwinTakesNoNumberThatAnotherPortHasHad`.

**Cost.** None.
