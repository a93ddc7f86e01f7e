# trace-differs-from-kernel

**Found by** a tester (a model). The driver's tests compared its copy with another reading of the same routes, which cannot show that it has misread what they mean.
The new test gives a kernel random rules and routes, asks it where it would forward packets, and wants each answer among the trace's ways.

| The kernel | The trace had | Now |
|---|---|---|
| Until a rule is first changed, IPv4's local and main tables are one, so a longer route beats a range of the router's own addresses. | delivered the packet at the router | Both are followed, as no dump shows whether rules were ever changed. |
| Beside a route for some sources, IPv6 passes over the same prefix's route for all. | taken that route for certain | The two are one flow with a condition. |
| A rule's `iif` may be an interface's alternative name. | never met the rule | It is a condition. |

**Also fixed: a backup could stay out of the view.** This was found by reading. A survey leaves alone a prefix that an event changes meanwhile. If the event of its backup had been lost, and the better route came during one survey and went
during the next, the surveys ended with no route for it. A survey is now repeated if it saw more of such a prefix than the event told. Repeating after any event would never end on a router with a full table.

**Tests,** in agent/linux. `TestATraceTakesEveryWayThatTheKernelTakes`, which passed once with 900 seeds and keeps 60, and `TestAPrefixThatChangesDuringEachSurveyIsReadAgain`.
