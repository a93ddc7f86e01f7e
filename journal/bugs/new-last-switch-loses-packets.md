# A prefix that gets another last switch loses packets

**Found by** the model that wrote the deriver of source routes, as a limit of it. `ovs/barred-heir-stops-old-path` showed it on bridges, where a full table made the loss last.

**Class.** lost packets.

**Cause.** Every tag bound the last switch, so the old rules were no longer the service's, and were removed at once.

**Fix.** With no last port, only the chain binds its last switch. The old chain is then the service's, though not fresh, and is replaced like any other. It stays only under the same policy and grant, while the new end has a route, and at most 3 s past the new egress rule.
With a port it still goes at once, since the port may have passed to another customer.

**Tests.** `TestAServiceThatGetsAnotherLastSwitchDropsNothing`, and the others in `ends_test.go` of internal/controller/paths.
