# new-desk-cannot-apply-order

**Found by** a tester (a model), from a lead in `journal/leads-core.md`, on real controllers.

**How it showed.** After a backup the desk got a new key, and its old one was removed. Every disk was lost. The operators followed "When every disk is gone", and drafted from the backup and an archive, so the order kept the new key.
`recover apply` failed each time, with "applying it again is safe" and "c1: http2: client conn could not be established". It showed in 3 of 3 runs. In 2 of 2 controls, with a later backup, the cluster came back.

**Promise.** P193: one restored controller and the newest backups bring the cluster back. **Class:** hang. In one run, stopping c1 and applying the order to its folder worked. Neither the error nor that section of the manual says so.

**Cause.** The restored controller admits only the readers of its backup's plan, in TLS and in `recoveryStep` (`internal/controller/recovery.go`), even for an order that the operators have signed. It is the only one that can consent.
`Remote.post` also loses the refusal's cause. By reading, a kept controller with an empty folder refuses every reader since the founding in the same way.

**Open.** The error and the manual now name the way round. To admit any key that brings a signed order was weighed, and not built: a lying controller has the order too, and could then begin one that the operators never applied.
A safe rule would admit the readers of the order's view, which a request for consent does not carry.

**Test.** `lab/cases/admitted/new-desk-cannot-apply-order`.
