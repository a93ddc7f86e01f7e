# policy-waits-for-sweep

**Found by** the fixer of [new-policy-with-first-agent-down](new-policy-with-first-agent-down.md) (a model), who left it as a cost. The next fixer (a model) showed it on real bridges.

**How it showed.** A service's first switch lost the management network. One change then added a firewall policy, and gave the service another first switch. Half a second
after it was certified, all 20 packets from the old switch arrived and none passed the firewall, in three runs of three. With the service removed instead, 3 packets did, in one run of three.
Every other switch of the path was listening. With the fix no packet arrived in any of six runs.

**Cause.** Only a path that the view showed to evade was withdrawn at once. All other rules waited for the sweep, up to two cycles: 5 s, or 40 s with 10,000 services.
But a switch that does not listen can go on feeding rules that are on no path: those of a removed service, those behind an old first rule, and those into which it
turned without reporting it. The same held when a switch lost the firewall's role.

**Fix.** A rule that is off the path is now judged by itself, and removed at once if it does not fit the plan.

- The low 3 bits of its rank hold the stage in which packets left the first switch when it was laid. So a rule that is older than the policy is known at every hop.
- It may clear a stage only on a switch of that role.
- A label's salt takes in the service's two ends. While a service has an old first rule, or a rule that fails the checks above, the rules named for other ends go too.
- A removed service's rules all go at once.

**Test.** `TestANewPolicyStopsAtOnceWhatNoPathShows` (36 cases) and `TestATurnThatWasNeverReportedOutlivesNoFirewall` in internal/controller/forwarding. All fail on the code before.
They replace two tests that let two cycles pass before they looked.

**Cost.** Removing many services is a burst of changes, where it was spread over a cycle. Nested detours use up their ranks about two levels sooner, and the path is then laid again.
Paths of the earlier release stay as they are, but if their service has a policy, their rules go as soon as the view shows them off the path, with no second of grace.

**What is left.** The salt is a hash, so about one rule in 85 that was laid for other ends passes for a new one. That matters only if no other switch of the old path listens and,
where the first switch has changed, if this one also missed the rounds before the new first rule was in. That rule then waited for the sweep. A new number for each pair of ends has since replaced the salt: see [old-label-passes-for-new](old-label-passes-for-new.md).

**Tried, and wrong guesses.** Following each old first rule and removing what it leads to would be exact, but misses an unreported turn. It would also let a stolen switch claim
first rules, and so have any detour beside it removed for ever. Marking the policy in the label had been ruled out because an upgrade would tear down every path; that holds only if
rules on the path are judged by the mark. The first version judged the ends only while there was an old first rule, and failed the two cases in which the last switch changes and the former one is deaf.
