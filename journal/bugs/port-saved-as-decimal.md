# A port that was saved as 12.0 was planned as another port

**Found by.** The author of the file readers (a model), who left it; see [reading-files.md](../reading-files.md). A later fixer (a model) ran it on the real `init`.

**How it showed.** Every number in `links.csv` had a decimal, as a column that is formatted so gives. The costs were read as meant. The ports became `12.0` and `1.0`, and the cluster was founded without a word.
No switch has those ports, so its real links would all be against the plan.

**Cause.** A port's name is text, and nothing asked whether a name was a number in disguise.

**Fix.** `init` and `plan draft` object to a newly wired port that is a whole number in one of the forms that a cost may have. They do not if the plain number has a link too, since then it is another port.
`--force` accepts the name. In `flows.csv` such a port must have a link.

**Test.** `TestAPortThatASpreadsheetRewroteIsRefused` in internal/cli/operate, and `TestAFlowsPortThatASpreadsheetRewroteIsRefused` in internal/state/netfile.

**Cost.** A real port `1.0` needs `--force` once. A simulated switch can no longer start with a flow to an unwired port of such a name.

**Weighed.** Reading `12.0` as `12` would rename ports that stored plans may have, and the fourth release's manual says that the two differ. `07` saved as `7`, or `1.10` as `1.1`, leaves no trace to check.

**Narrowed since:** see [policy-file-passed-over](policy-file-passed-over.md).
