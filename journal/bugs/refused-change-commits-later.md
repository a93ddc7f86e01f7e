# refused-change-commits-later

**Found by** a reviewer (a model), on seven real controllers. It had been admitted as a limit in [admitting-changes](../admitting-changes.md).

**How it showed.** A signed change removed a link. The other way was drained, so `plan apply` refused it. One controller was started with `--submit` and the same file, the change committed, and a switch was cut off.
A liar could have done that at any later time, until the operators applied another change.

**Cause.** The operators' signatures were all that the cluster asked for, and they never ran out. What `apply` judged was signed by nobody.

**Fix.** A drafted change expires, needs a reader's fresh signature, and can be withdrawn by one operator. See [changes that expire](../changes-that-expire.md).

**What is left.** A lying controller that also holds a reader's key can do what `apply --force` does, until the change expires or is withdrawn. A change that an earlier release drafted has no expiry and needs no reader; it can be withdrawn.

**Tests.** In `internal/state/plan`: `TestOnlyAReadersFreshSignatureCommitsAChange`, `TestAChangeExpiresOnAdmissionAndStillReplays`, `TestAControllerHandsInOnlyWhatLetsReadersIn` and `TestAnOperatorCannotWithdrawTheirOwnRemoval`.
In `internal/cli/operate`: the transcript `withdraw.txt`.
