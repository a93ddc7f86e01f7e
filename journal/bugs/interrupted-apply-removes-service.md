# An interrupted `service apply` removed a service that both files had

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 35b81342. **Area:** clients.

**How it showed.** A file gave each of 3,500 services the prefix of the next. `service apply` ran without `--prune`, and was interrupted after its first writes.
A service that both files have was then gone, until the command was run again. Its last words told only how many rows were saved.

**Cause.** `ordering.visit` in `internal/cli/provision/order.go` opens a cycle by removing one of its services, and puts that back as the cycle's last step.
The two steps are tied to one write only if the service has a bandwidth. Eight writes are sent ahead, so only a cycle of over about 2,000 shows this by an interruption alone.

**Fix.** The two steps always share a write. A cycle too long for one is refused before anything is sent.

**Test.** `TestAnExchangeTooLongForOneWriteIsRefused`, and the case `saved/interrupted-apply-removes-service`.

**Cost.** Such a cycle needs two files.
