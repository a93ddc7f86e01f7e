# removed-operator-kept

**Found by** the tester of the operator's tools (a model), by reading the draft's code and then rotating a key on a real cluster.

**How it showed.** `plan draft --remove-key OPERATOR --add cards`, with the old card still in the folder, was certified and left the operator
in the plan. The key then signed another change. The same command does remove a reader's key.

**Cause.** `Draft.Add` looks for an operator in the draft's roster, from which `RemoveKey` has just taken it, and so adds it again.

Two more of the kind turned up. Any later `--add cards` brought back every removed operator's, reader's and on-call key whose card still lay in the
folder, shown only as a "+" line. And two operators' cards with one name were both taken, which gives one person two signatures.

**Fix.** `Add` passes over what the base plan lists, as it did for the other keys. `CheckCards` objects when a folder or table that holds listed
keys would also add a person's key. `card.Read` refuses two keys for one operator's name.

**Tests.** `TestARemovedOperatorStaysRemovedBesideItsOldCard`, `TestAUsedFolderOfCardsBringsBackNoRemovedKey`, `TestOneOperatorHasOneKey`.

**Cost.** Whoever drops a new person's card into the old folder must now name that card, or pass `--force`.

**Not done.** The exact rule would be to refuse keys that were once removed. The trust file knows past operators, but nothing records past readers,
and a draft with `--after` has no trust file. Recording them in the plan would change its stored form. I also made `Add` pass over a removed
controller's card, and took that back: `--remove-controller c2 --add c2.pub` with the old card would then shrink the cluster, where it is now refused.
