# A backup across silent switches was called ready

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The agents of two switches on an unused backup were killed, and their link was cut. The service stayed `protected` for good.

**Cause.** Only the hops in use were asked for witnesses.

**Fix.** A backup needs the same witnesses as a path: [status-needs-a-witness](../status-needs-a-witness.md). Without them the service is `unprotected`, with the reason `unheard_backup`.

**Test.** The case `answers/silent-backup-called-ready`, and `TestALinkCarriesOnlyWhileItHasAWitness` in internal/query/census.

**Cost.** None to packets. The controllers do not look for a better backup.
