# slow-disk-drops-links

**Found by** the reviewer of the code (a model).

**How it showed.** With each sync of an agent's trust file delayed by a second, a change of the threshold took all its links down.

**Cause.** `SaveTrust` was called inside a turn, and keep-alives are sent only in turns.

**Fix.** It runs on a goroutine of its own. The newest trust replaces one that waits, and `Run` returns only when the last is saved.

**Test.** `TestKeepAlivesGoOnThroughSlowWork` and `TestTheNewestTrustIsSavedBeforeRunReturns` in agent.

**Cost.** An agent may use new controllers a moment before its file has them. After a crash then, it follows the change again.

**Wrong turns.** The script that first showed the bug sometimes says that the file was not saved. It compares the bytes with a client's trust file, and does so for the unfixed agent too; I suspect that the two hold certificates with different signers, but did not check.
