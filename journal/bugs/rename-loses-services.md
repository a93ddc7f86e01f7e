# rename-loses-services

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** A rename by `apply --prune` passed its dry run, removed 200 services, and was refused for the last 144. The application had lost a port and VLAN for good.

**Cause.** Removals went first, and the check was a copy of the view's rules that still counted the removed services as the circuit's first owner.

**Fix.** Every run of several writes is [rehearsed](../commands-that-stand.md#the-rehearsal) by the view's own code, for `put` and `remove` too. A removal shares a write with the put that needs it, or else goes last, once all before it is saved.

**Test.** `TestARunThatCannotFinishChangesNothing` and `TestARenameThatIsInterruptedLeavesNoCustomerWithoutAService` in internal/cli/provision, and the case.

**Cost.** The check reads more records. Such a rename is refused, and needs a grant that names the port.
