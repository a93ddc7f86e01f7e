# preview-misses-lasting-stop

**Found by** a model tester of the fixes to changes of the plan.

**How it showed.** An application's service avoided the link w-a, and went by b. While b-e was down, the operators retired w-a. The draft said "no route changes", and `apply` needed no `--force`. When b-e came back, w had a route to e, and the service stayed down. It showed in 3 of 3 runs on real bridges that ended with such a route. With b-e mended before the draft, the preview named the service, in 1 of 1.

**Promise.** docs/reference/plan.md: "An application's service is stopped until its owner puts it again, and the preview names it." docs/using/constraints.md: "The service comes up by itself once there is a path."

**Class.** drop, after a wrong preview. The fix f6c69040 caused it.

**Cause.** A name that dangles stops a service whatever the links do. But `fate.stops` names only a service that has a way at that moment (`was.Found`). So one that a failure or a drain has stopped for a while is stopped for good, unnamed. Its status then blames the paths, and does not name the link that has gone.

**Fix.** The service is [no longer stopped](upgrade-stops-service-with-old-name.md). It is named as losing its constraint, whatever the links do.

**Test.** `TestAServiceThatIsDownIsNamedWhenWhatItAvoidsGoes`, and `lab/cases/use/preview-misses-lasting-stop`.
