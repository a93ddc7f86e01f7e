# split-of-down-service-leaks

**Found by** a model tester of the clients and connectors.

**How it showed.** The tenant's service red was down, so its first switch dropped its packets. One change of the plan split its prefix between two services of the same port. No table was full, and nothing had failed. 33 to 70 of red's packets, of 1,000 a second, were delivered to another customer by a service with no first port.
It showed in 3 of 3 runs. With red up before the change, none was in 2 of 2 controls.

**Promise.** A packet leaves by its own service's port and VLAN, or not at all, even while paths change (P129).

**Class.** packet. It takes only plain use. `new-prefix-needs-room` admits this leak only at a full table.

**Cause.** `work.swap` in `internal/controller/forwarding/withdraw.go` takes the age of the old drop, `w.now-in.date > 2*patience`, for proof that the switch has refused the swap. A service that has been down for 1.5 s already has so old a drop.
So the very first decision removes it and sets only one heir's rule. The other heirs are marked as `entering`, and get their rules only after the removal has been reported. If the quorum were lost just then, the leak would last until it returned; that was not run.

**Fix.** The old drop stays until all its heirs fit, if it names a port or a wider service would take the rest. The heirs' bars go ahead in any case. This also closes the leak at a full table, where no heir then gets its rule until there is room for all. See [guards](../guards.md).

**Test.** `TestHalfOfATenantsSplitPrefixIsNotLeftToOtherFlows` in internal/controller/forwarding, and the case `ovs/split-of-down-service-leaks`.
