# bypass-waits-for-full-table

**How it shows.** The cheapest way round a link crosses a switch that takes no more rules. The link stays unprotected for good, though another way exists. `service status` says so truthfully.

**Cause.** The view does not show a full table, so the planner chose the same way in every round. Services' repairs had rivals for this, and bypasses had none.

**Fix.** A bypass that is still not sound 3 s after its last change gets up to two rivals, each without the switches whose rules are missing. The first whole one is used. A backlog looks the same in the view, so rivals are laid only outside storms, and in 1.28 s of each 7.68. That span lies in the turn in which old rules may be joined. The mending of a failed link's bypass gets no rivals, since its services leave by themselves within 1.2 s.

**Test.** `TestABypassGoesRoundASwitchThatDoesNotInstallIt` in internal/controller/forwarding.

**Later.** With full tables on the three cheapest ways, the link had no bypass after 2,000 rounds. A bypass now gets one more rival for each 7.68 s that it has waited, up to 16. The test is `TestABypassGoesRoundThreeFullTables`.
