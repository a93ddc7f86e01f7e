# Trial of the rejoin fixes

A model that wrote none of the code read 0591486b, a7d0c0fd, ddadec53 and d2e2a35b, and tried the first three on the programs of 231f3bb2. No liars were run.

## Finds

| Bug | Fix | What happens |
|---|---|---|
| [rival-epoch-hides-lost-change](bugs/rival-epoch-hides-lost-change.md) | ddadec53 | A lost change is not named, and no alert fires. |
| [change-in-force-called-lost](bugs/change-in-force-called-lost.md) | ddadec53 | A false `LOST` line |
| [drain-hides-lost-change](bugs/drain-hides-lost-change.md) | ddadec53 | A lost change is not named. The alert fires. |
| [locked-rejoin-costs-a-survivor](bugs/locked-rejoin-costs-a-survivor.md) | a gap in 0591486b | A recovery calls a true folder an old copy. |

## What held

**The rejoin.** In about 85 rounds c2 was down, c1 ran on an empty folder, and c3 was killed up to 300 ms after the watermark noted the request. The request outlived its run in about 60.
c1 then started on its true folder, in most rounds after one of these: a kill within its first second, a kill of all five, a second empty run, a run on a copy, or a run of 17bc9f12. In about half the rounds four or six peers were of 17bc9f12.

- No conviction or halt was seen. Five runs ended with a check of the plan, which had all 388 changes that had been called certified. The sixth stopped early, as its script took a "perhaps only late" accusation for a conviction.
- The five went on each time, unless a copy had voted in between. The other folder was then refused, rightly.
- Of a folder and its copy, the one that had missed a vote was never seen voting.
- After the new incarnation was final, 17bc9f12 went on from the folder in a cluster that it had founded. In one that the new release had founded it did not, probably for the later rules.
- A recovery from three survivors, with a request waiting, ended well 14 times. One more run met its script's time limit after `recover apply`, on a busy machine. That did not repeat, and is unexplained.

**A removed controller** exited with 1 within about a second: after its removal, after a later change, and with a member down. It was not tried after a recovery, or beside 17bc9f12.

**d2e2a35b** was only read.

## Leads

The first four are from reading alone. Another model has since shown the first three in the simulator, and [fixed them](bugs/rejoin-passes-to-wrong-folder.md).

- **An incarnation can be named twice.** 17bc9f12 does not clear `Asked`. If X commits and that release replaces it by Y, a later lost run asks for Y to X. Both requests then stay valid in turn, so a liar could replay them and keep the controller out. A move to another machine and back should do the same.
- **A second proposal.** A conviction rests on "a leader's rejoin can commit only in a later term than any that it has opened". A true folder can now open a later term before it has checked the lock. If it is killed, and an empty folder takes up the final request with no probe, that might lead the same term again.
- **An alias for an old folder.** `followLock` takes `asked` without knowing which incarnation the request replaces. A folder two incarnations back could take it, if no answer to its probe shows the one between as final.
- `Folder.Abandon` drops `Memory.Alias`, and `rescue` never reads it.
- A reader that is given `recovery/trust` before the order is applied stays in the order's epoch after `recover withdraw`. Its reads fail, and it says that the honest survivor "lied". This was seen once. The manual hands the file out only after `apply`.
- Reboots between the two runs, and a kill inside the sync that stores the alias, were not tried.
