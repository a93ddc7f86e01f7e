# removed-operator-kept

**Found by** the tester of the operator's tools (a model), by reading the draft's code and then rotating a key on a real cluster.

**How it showed.** `plan draft --remove-key OPERATOR --add cards`, with the old card still in the folder, was certified and left the operator
in the plan. The key then signed another change. The same command does remove a reader's key.

**Cause.** `Draft.Add` looks for an operator in the draft's roster, from which `RemoveKey` has just taken it, and so adds it again.

**Open.** `TestARemovedOperatorStaysRemovedBesideItsOldCard` shows it.
