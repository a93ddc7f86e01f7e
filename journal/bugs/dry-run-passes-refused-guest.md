# dry-run-passes-refused-guest

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** A dry run passed a service at a port where the application was a guest no longer, and the write was refused.

**Cause.** The check read only services, which do not say who came first.

**Fix.** The dry run is a [rehearsal](../commands-that-stand.md#the-rehearsal) on the view's own records.

**Test.** `TestADryRunKnowsThatAGuestMayNoLongerUseAPort` in internal/cli/provision, and the case.

**Cost.** A line's conflict is now named by its port, as the controllers name it, and not by the other service.
