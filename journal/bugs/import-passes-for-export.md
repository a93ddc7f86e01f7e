# import-passes-for-export

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef, from a lead in `leads-desk.md`. The case is in `plan`.

**How it showed.** A drawing was imported into a folder from `plan export`. It gave the switch `e` no region, so the import guessed `west` where the plan had `east`.
`plan draft --network` made no objection, and the route from `w` to `e` no longer passed the firewall. The preview shows the move among the other differences.
It showed in 4 of 4 runs. In 4 of 4 controls the same import went into a new folder, and the draft was refused.

**Promise.** Only an export of the present plan may move a switch out of a region that a policy names, or make a firewall. With any other folder that takes its own flag.

**Class.** promise.

**Cause.** `store` (cli/importer/command.go) replaces the tables and leaves `.exported`. `setNetwork` (cli/operate/folder.go) finds the present plan's name there, and skips `CheckPolicies`.

**Fix.** An import takes the plan's name out of the stamp. To delete `.exported` was the first idea, but the folder's old services could then have undone later changes.

**Test.** `TestAnImportIsNoExport` in `internal/cli/importer`, and `lab/cases/plan/import-passes-for-export`.
