# new-desk-cannot-apply-order

**Found by** a tester (a model), from a lead in `journal/leads-core.md`, on real controllers.

**How it showed.** After a backup the desk got a new key, and its old one was removed. Every disk was lost. The operators followed "When every disk is gone", and drafted from the backup and an archive, so the order kept the new key.
`recover apply` failed each time, with "applying it again is safe" and "c1: http2: client conn could not be established". It showed in 3 of 3 runs. In 2 of 2 controls, with a later backup, the cluster came back.

**Promise.** P193: one restored controller and the newest backups bring the cluster back. **Class:** hang. In one run, stopping c1 and applying the order to its folder worked. Neither the error nor that section of the manual says so.

**Cause.** The restored controller admits only the readers of its backup's plan, in TLS and in `recoveryStep` (`internal/controller/recovery.go`), even for an order that the operators have signed. It is the only one that can consent.
`Remote.post` also loses the refusal's cause. By reading, a kept controller with an empty folder refuses every reader since the founding in the same way.

**Fix** (another model). The order names the desk that drafted it. Each signer signs a pass for that key and that order, if the order's plan lets the key read. The desk shows the pass in its TLS certificate, and gets the steps of that one order.

| Option | Verdict |
|---|---|
| Admit any key that brings a signed order | A lying controller has the order too, and could begin one that the operators never applied. |
| The desk sends the order's view, and is admitted if that lists it | Safe, but the API must let strangers past the handshake, and take a whole view from them, in an outage. |
| The order's signed terms name the desk | Changes the roster's format, and still needs strangers let in. |
| `apply --key` with an operator's key | Brings that key to a machine with a connection. |
| **A pass in the certificate** | Chosen. A stranger is still refused in the handshake, at the cost of one more signature check at most. |

**Left.** If another new desk applies the order, or the controller's trust file is older than the last signer's key, the order must be applied on the controller's machine.

**Tests.** `lab/cases/admitted/new-desk-cannot-apply-order`; `TestAPassLetsOneDeskBringOneOrderAndReadNothing`.
