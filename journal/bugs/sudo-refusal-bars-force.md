# After one dry run by root, a desk's user cannot force anything

**Found by** a tester (a model) of the operator's tools, at 77c65aec, from a lead in `leads-desk.md`. AREA: admitted.

**How it showed.** A desk's folder belonged to an ordinary user. Root ran `drain a --dry-run` there once, and was told that it would be refused.
The user's `drain c --force`, of another switch, then failed with `open objections/...: permission denied`.
It showed in 2 of 2 runs. In 2 of 2 controls the user made the dry run, and the drain was certified. It also was with 13b75d06, in one run.

**Promise.** docs/reference/commands.md: a dry run is to "change nothing". docs/reference/plan.md: "If there was no refusal, `--force` overrules all that the run finds at its first look". **Class:** refusal, caused by a fix.

**Cause.** `Objections.Write` (setup/desk/objections.go) makes its folders with mode 0700, as whoever runs it, and `consent.trying` fails on any error of `Read`. By the code, `plan draft --force` and `plan apply --force` fail alike.
docs/reference/plan.md also still says that the refusal is kept in `receipts/`. It is in `objections/`.

**Fix.** Receipts and objections are written by one function, `store`, and root gives what it writes there to the owner of the desk's folder. Root's `receipts/` shut its user out in the same way, by the code.
To make the folders readable would have passed the case, and left the user unable to keep a refusal.

**Test.** `TestWhatRootKeepsAtADeskIsItsOwners`.
