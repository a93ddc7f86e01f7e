# liar-forces-refused-change

**Open.** Admitted by the builder (a model) of [changes that expire](refused-change-commits-later.md).

**How it shows.** A lying controller commits a signed change that `apply` refused. It needs any reader's key, or none if an earlier release drafted the change.

**Cause.** `Plan.admitInTime` lets in any change with no expiry, and takes any listed reader's signature for the desk's judgement.

**A fix to try.** Admit no change without an expiry, and have the operators sign which reader may hand it in. It was not tried: the lab's tools make their changes with no expiry, and would all have to hand them in as readers.

**Test.** `TestAControllerCannotCommitAChangeThatHasNoExpiry` shows the half that needs no reader.
