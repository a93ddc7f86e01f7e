# A cut between two dead agents counted as carrying

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Two neighbours' agents were killed and their link was cut. No packet arrived, and the service counted as carrying for 90 s.

**Cause.** A link stays up until an end says otherwise, and only the roll call could cast doubt on both ends.

**Fix.** A link counts only while it has a witness: [status-needs-a-witness](../status-needs-a-witness.md). Otherwise the service is `unknown`, with the reason `unheard`.

**Test.** The case `answers/cut-between-dead-agents-carries`, and `TestALinkCarriesOnlyWhileItHasAWitness` in internal/query/census.

**Cost.** A service across two dead agents is `unknown` and pages, even if its packets arrive.
