# Going back leaves Cairn's flows in the filters, and the audit blind

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A firewall that a line passes was upgraded, and went back to the agent of 17bc9f12 with the manual's three commands. `audit`, which had been clean, then could follow none of the 7 packets that pass
that firewall, those of an IP service included, and exited with 3. When the operator's only rule was deleted by its cookie, the filter dropped all, and its services still counted as carrying.
At a port with an ingress filter, `trace` of its line also ended with "cannot be followed".

**Cause.** The new agent writes gates and copies for lines in the filters' bridges (`pipeline.Needs.Flows`). The old `IsFilterFlow` knows only the nine flows for fragments, so the old agent takes the rest for the operator's:
it never removes them, reports them, and counts the filter as having rules. The steps for going back do not name them. The guards of the kernel's datapath should stay likewise, which was not tried.

**Fix.** The steps for going back delete all of Cairn's flows from the filters, and the old agent puts its nine back. The new agent cannot do it as it stops, since a filter must go on binding lines through a restart.

**Test.** The case `answers/going-back-blinds-audit`, which follows the manual, and so has that fourth command now.
