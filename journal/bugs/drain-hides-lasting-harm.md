# A drain hides the harm of a change that outlasts it

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** The switch s was drained for work. A change removed its only link. The preview said "no route changes", with no `CUT OFF`, and `apply` needed no `--force`. After `undrain`, s had no route.
With `HARM=service` the change added a policy that a service to s could not obey within its `max_cost`. The preview said only "no route changes", `apply` said "It is in force", and the service stayed down after the drain.
Each showed in 3 of 3 runs. With no drain, each harm was named in 2 of 2.

**Promise.** docs/reference/plan.md: the preview is judged on "the links that are up when the change is drafted", and a drained link is up. It lists in full "the switches that the change cuts off" and "the services that it stops" (P167, P168).

**Class.** drop, after a wrong preview. It is a relative of preview-misses-lasting-stop.

**Cause.** `EffectOf` (cli/change/effect.go) compares the two plans at one moment, with the drains of that moment. What a drain has stopped has no route before the change, so it cannot be lost.
`CheckDrain` also judges the moments at which drains end, but `EffectOf` and `CheckPreview` do not.

**Fix.** `EffectOf` judges reach, and the services that lack a way, again at the end of each drain. It shares those moments with `CheckDrain`. The sampled routes are still those of one moment.

**Tests.** `TestADrainHidesNoHarmThatOutlastsIt`, and the case. `TestADrainThatHasRunOutDoesNotAlterWhatTheSignersSaw` awaited an objection to the cut-off switch, which the signers now see. It awaits the one to the lost routes.
