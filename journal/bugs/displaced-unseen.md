# displaced-unseen

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A change was drafted `--after` one that only added a key. It displaced an application's service, and no command named it.

**Cause.** Such a file holds no services of the applications, and `apply` did not look for displaced ones.

**Fix.** The preview says that it leaves them out, and `apply` objects, as in [apply-displaces-unseen](apply-displaces-unseen.md). Storing the network in every file was not taken: removing a stolen key should not wait for that read.

**Test.** `TestAChangeThatWasDraftedWithNoSightOfTheApplicationsIsJudgedOnThem`, and the case.
