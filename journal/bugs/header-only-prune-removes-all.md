# header-only-prune-removes-all

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** An export failed after its header. `service apply --prune` removed all 20 services, and exited with 0.

**Cause.** A table with no rows was taken for the wish to have none. `plan draft --network` did the same for the operators' services, policies and links.

**Fix.** Both need `--force`. A draft needs it only if the table had several rows, since to delete the only row is an ordinary edit.

**Test.** `TestPruneTakesAFileWithNoRowsOnlyByForce` in internal/cli/read, `TestATableWithNoRowsIsTakenOnlyByForce` in internal/cli/operate, and the case.

**Cost.** A script that means it must pass `--force`.
