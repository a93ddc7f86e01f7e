# A recovery that removes controllers renews no tag

**Found by** a model, as a tester who wrote none of the code.

**How it shows.** A recovery removes three controllers, each of which could compute every tag. An old tag still takes a neighbour's packets to the tenant, past the firewall, until the plan is next changed. The manual says that the removal of any key renews the tags, and its steps for a recovery have no such change.

**Class.** packets that go where they must not.

**Cause.** Only `Editor.applyChange` calls `keepSeed`, and an order does not come that way.

**Open.** A last step in the recovery, to change the plan, would do.

**Test.** lab/cases/renewal/recovery-keeps-removed-keys-tags.
