# shared-key-write-reorders

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** clients.

**How it showed.** One holder of a key gave a write up. Another then put the same service, and had its receipt. The older write overwrote it.

**Cause.** The older write had leapt ahead, and a leap is void only if a run began among the numbers that it passed.

**Fix.** No write with operations leaps. Holders [take turns](../taking-turns-with-a-key.md).

**Test.** `TestADeadHoldersWriteNeverPassesALaterOneOfABusyHolder` and `TestAFarHolderGetsEachWriteThroughBesideANearAndBusyOne` in client, and the case.

**Cost.** A busy holder pauses for one or two round trips whenever another needs a turn.
