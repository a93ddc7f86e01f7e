# audit-blind-to-tagged-protection

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** For a service that starts in a VLAN, `trace --protection` called a sound bypass broken, and `audit` missed a broken one.

**Cause.** `entry.next` read the label from a rule's first action, which is `pop_vlan` there.

**Fix.** It asks `rule.Parse`.

**Test.** The case `use/audit-blind-to-tagged-protection`, and `TestTheBypassOfATaggedFirstRuleIsFollowed`.
