# A pardon takes its addresses from the card

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** `rekey` makes c2's next card. Another change then moves c2. The pardon moves it back to its old address, with no objection, though the draft's two lines for c2 show it. Also, `--pardon c2 --add c2.pub --move-controller c2,...` drafts a change that silently leaves out the move. The case only drafts, with `--after`. In the control the other change is of the rate.
It showed in 3 of 3 runs, and 3 of 3 controls passed. The case is `admitted/pardon-undoes-move`.

**Promise.** A pardoned controller keeps its name and addresses (P175), and no two flags may set one thing differently (P169).

**Class.** promise

**Cause.** `Draft.addController` in `internal/cli/change/roster.go` replaced the pardoned member by the whole card.

**Fix.** It takes only the key and the incarnation from the card.

**Test.** `TestAPardonKeepsTheNewestAddressAndHistoryGivesIt`, and `lab/cases/admitted/pardon-undoes-move`.
