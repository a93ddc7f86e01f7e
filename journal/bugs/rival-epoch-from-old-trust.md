# rival-epoch-from-old-trust

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** A controller was replaced after the backup. With that backup and old trust files, the same operators signed an order for a second epoch 2. Switches and readers in the first could not follow.

**Cause.** The order's epoch comes from the files at hand, and only orders were noted beside an operator's key.

**Fix.** `plan sign` notes a change of members there too (`internal/rescue/signlog`). `recover sign` refuses an order for that epoch or an earlier one, and asks for a newer trust file.
My first version would also have refused a plain recovery from a lost site after a change that was signed and never applied. An order now says whether the survivors showed that nothing
is lost, in which case that change was never saved.

**Cost.** Signing a change of members needs a folder that can be written beside the key.

**Not covered.** The note is all that survives every disk, so nothing is refused if the change was signed by an earlier release, with copies of the keys elsewhere, or by other operators under a threshold of
half or less. Letting followers cross from one branch to another would cover that. I did not build it: agents and clients that are already deployed take only the next epoch.

**Tests.** `TestNoOrderStartsAnEpochThatAChangeOfMembersMayHaveStarted` and `TestSigningAChangeOfControllersIsNotedBesideTheKey`.
