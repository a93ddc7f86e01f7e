# History does not say that a controller was moved or pardoned

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** One change moves c7 to another site and address, and the next pardons c2 under a new key. For each, `history` prints only `start epoch N with the controllers` and the same seven names, and the operators. Neither the controller, the address, the key nor the word pardon is there. In the control two readers' keys are added, and both are shown.
It showed in 2 of 2 runs, and 2 of 2 controls passed. The case is `admitted/history-hides-controllers-change`.

**Promise.** `history` lists the changes of the plan (P155), "each with its content", as its help says.

**Class.** promise

**Cause.** `editWriter.trust` in `internal/query/lookup/planchange.go` printed only the members' names of a new roster. Its line for pardons reads `edit.Pardons`, which this release no longer sets.

**Fix.** A change of the roster gives each controller's site, addresses and key. It does not mark which of them differ, since a change holds only the new roster.

**Test.** `TestAPardonKeepsTheNewestAddressAndHistoryGivesIt`, and `lab/cases/admitted/history-hides-controllers-change`.
