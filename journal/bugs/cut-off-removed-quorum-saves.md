# cut-off-removed-quorum-saves

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Class:** loss, after a recovery with `--accept-loss`.

**How it showed.** Six of seven went dark, and an order replaced them. They came back behind a line that was still cut, and certified the removal of a stolen key. They were stopped, and the line was mended. The key worked, and nothing paged.

## The six cannot refuse

Take two runs. In both, c1 to c6 lose power, come back on their own disks, and hear nothing from c7.

1. c7 is dead. Six honest controllers are connected, so promise 4 says that they commit.
2. c7 is alive behind the cut, and the operators have signed an order there.

The six get the same messages and the same disks in both, and their clocks read the same. So whatever they do in the first they do in the second. A rule that waits for c7, or for an operator after a long darkness, breaks promise 4 in the first run.
A lease does not help: it would have to be renewed by c7 or the operators, who are absent in the first run too. An order that removes fewer than a quorum has no such trouble.

## Nor can the cluster know, until somebody tells it

Take the second run, and a third in which the six never come back. Until a party that saw the late certificate reaches a member, the new cluster gets the same messages in both. An alert in one is a false alert in the other.
The case as it was written had exactly that: the six were stopped before the line was mended, and the desk with the receipt was not used again. No sound program passes it.

## What was wrong, and is fixed

Any witness raised `CairnVersionsLost` already: one of the six, or the desk, at its next command. But the one person who had been told "certified" was told nothing, and `status` on that desk said that all was well.
Now `status`, `plan show` and `plan draft` name each change whose receipt the cluster lacks, and that is later than the loss which the order accepts. A tester found three faults in that: [a rival epoch](rival-epoch-hides-lost-change.md), [a later change](drain-hides-lost-change.md) and [a false alarm](change-in-force-called-lost.md).
The manual promised the alert with no condition. It now gives the condition, and the step that meets it: let one of the removed controllers reach the cluster before their disks are erased.

An alert for every such order, until each removed controller has been heard of, was considered. After a fire they never are, so it would need a command to silence it, and it would say nothing of whether anything was lost.

**Tests.** `TestADeskKnowsWhichOfItsChangesCameAfterTheLossThatAnOrderAccepts`. The case now ends with one `status` on the west's desk, and demands both the line there and the count on three controllers. 17bc9f12 fails it for the first.

**Cost.** Those three commands read the trust file once more, and after a recovery the receipts.

**What is left.** The receipts are still given, and what they name is still lost. An application's client raises the alert only if it reaches the cluster before it is restarted.
