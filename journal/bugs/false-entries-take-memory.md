# false-entries-take-memory

**Found by** a model, while porting `TestFalseRulesTakeBoundedMemory` to the deriver of source routes.

**How it showed.** A stolen switch key reported 100,000 false rules, each for another ingress. Every controller's deriver then held 42 MiB for them, and the old one held under 8. The view's 48 MiB for one switch bound it, at about seven times that.

**Class.** wasted memory.

**Cause.** The index filed each rule that is no service's by its ingress, so that it could be taken up if that service came back. That was a map for each false rule.

**Fix.** There is no such index. The list of what is to be removed keeps 32 bits of a hash of the ingress, in what was padding. A round that adds services reads that list once, and decodes only the entries whose hash fits. The deriver then holds 4 MiB.

**Tried.** 1,024 buckets by that hash held 9 MiB. The old deriver ignored a switch with over 16,384 rules and 16 for each service, which among 200,000 services was more than the view holds.

**Test.** `TestFalseEntriesTakeLittleMemory` in internal/controller/paths.
