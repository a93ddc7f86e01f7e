# false-entries-take-memory

**Found by** a model, while porting `TestFalseRulesTakeBoundedMemory` to the deriver of source routes.

**How it shows.** A stolen switch key reports 100,000 false rules, each for another ingress. Every controller's deriver then holds 42 MiB for them, and the old one held under 8. The view's 48 MiB for one switch bound it, at about seven times that.

**Class.** wasted memory.

**Cause.** The index files each rule that is no service's by its ingress, so that it can be taken up if that service comes back.

**Open.** The old deriver ignored a switch with over 16,384 rules and 16 for each service. Among 200,000 services that was more than the view holds, so it helped only small networks, and it was not built again.

**Test.** `TestFalseEntriesTakeLittleMemory` in internal/controller/paths.
