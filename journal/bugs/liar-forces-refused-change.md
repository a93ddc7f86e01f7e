# liar-forces-refused-change

**Found by** the builder (a model) of [changes that expire](refused-change-commits-later.md).

**How it showed.** A lying controller could commit a signed change that `apply` had refused, if an earlier release had drafted it.

**Cause.** `Plan.admitInTime` asked for a reader's signature only if the change had an expiry.

**Fix.** Every change of the operators needs a reader to hand it in, and the client signs for each. Stored blocks are not held to that.

**Not changed.** Whoever holds a reader's key and the signed file can still hand it in, as `apply --force` can. That takes a stolen key besides the lying controller. Naming one reader in the change was not built: it would stop a change from being drafted on one desk and applied on another, as when the first desk's key is removed or its site is lost. A withdrawal ends such a file.

**Test.** `TestAControllerCannotCommitAChangeThatHasNoExpiry`.
