# A dry run missed conflicts with other applications

**Fixed** before any release. Found by a tester (a model), in the [trial of lines](../trial-of-lines-and-ping.md).

**How it showed.** `service apply --dry-run` passed a row whose traffic, port or VLAN another application had. A long file with such a row was saved up to there.

**Cause.** The check knew only the plan and the application's own services.

**Fix.** It reads all the applications' services, and asks of the others' what it asked of the operators'. That is one more read for each dry run and each long file. It was not timed.

**What is left.** The services do not say who came first to a shared port and VLAN. The check lets an application stay where it is already, so the controllers may still refuse a guest whose grant has lost that port.
The check used to refuse both, where the operators shared it.

**Test.** `TestACheckRefusesJustWhatAnotherApplicationsServicesWould`. `TestARefusalDoesNotHideThePartsOfUnknownFate` had relied on the gap. Its rival's write now comes after the check.
