# A change of a link's ducts reaches no watch, diff or link history

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** The operators move a link into another duct. The mirror's whole network has the new duct. `watch` and `diff` give only the plan's new hash, and the link's `history` has nothing. So a program that follows `Network` with `Watch`, as the API reference says, goes on taking two links in one duct for diverse. In the control the floor changes instead.
It showed in 2 of 2 runs, and 2 of 2 controls passed. The case is `admitted/duct-change-unseen`.

**Promise.** A watch leaves nothing out (P60, P61), and `diff` gives what differs between two versions (P156). `Difference.plan` says that a change's "effects on policies, switches and links are listed too".

**Class.** wrong

**Cause.** In `internal/query/lookup/differences.go`, `addReplanned` compares `plan.Link` values, which have no ducts, and `ends.describe` never fills `LinkInfo.Ducts`. The field's comment admits that only a whole network has them. So a watcher that replaces a link by a difference's `after` also loses its ducts at each flap.

**Fix.** A difference describes a link with its ducts, and a change of them alone makes one. A link's history is made of the same differences.

**Test.** `TestALinksNewDuctIsADifference`, and the case.
