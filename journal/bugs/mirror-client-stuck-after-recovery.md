# mirror-client-stuck-after-recovery

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the tester of the clients (a model).

**How it showed.** After a recovery from a backup, a running client of a mirror failed every read with "version 716 has not been reached", while new
clients read version 29.

**Cause.** The client kept its highest version as a bare number, and lowered it once, on hearing of the recovery. The mirror passed on the recovery
before it had the new view, and still signed off routes at the lost version, so the client raised the number again.

**Fix.** A version is now known by its epoch and number. The client stores both, and asks its lineage at each read how much of that epoch was kept
(`Lineage.LastKept`), so the order of events no longer matters. `Head` names its version's epoch, and the client cuts a claim down to what was kept.
That also covers a server that has not heard of the recovery at all. A server that has heard serves no lost version, as its newest, from its ring or
from a hold.

**Test.** `TestNothingFromBeforeARecoveryHoldsAClientBack` in client, with servers that know of the recovery and servers that do not.

**Cost.** Between hearing of a recovery with a loss and fetching the new view, a mirror fails plain reads and searches, where it gave a lost version
tagged stale.

**What did not work.** The first idea was only to stop the mirror serving the version. That leaves a client with the new trust file and a mirror that
is cut off. The client's other caches were read through: the plan is keyed by its history's hash, routers by root, and polls by their lineage.
