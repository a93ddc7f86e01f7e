# upgrade-stops-service-with-old-name

**Found by** a model tester of the fixes to changes of the plan.

**How it showed.** Under 13b75d06, one of the operators' services and one of an application's avoided the link w-a. That link was retired, which that release allows, and both went on carrying by b. After the upgrade both were down, and 0 of 10 packets arrived. Their status said "until a path meets its constraints", and named no link. It showed in 2 of 2 runs on real bridges. With the link left in the plan, both carried, in 2 of 2.

**Promise.** The changelog: "services keep carrying through the upgrade". None of its steps asks for a search for such services, and the earlier release has no command for that.

**Class.** drop. The fix f6c69040 caused it.

**Cause.** `plan.Limits` now allows no route if a link or duct that is named has gone. Stored plans and services already have such names: the earlier rule was that an unwired link "needs no avoiding". `CheckReferences` guards only new changes, and passes over a service that dangled before. By the code, a duct that an inventory once dropped has the same effect.

**Fix.** A name that has gone stops no service, as before. The preview names the service instead. See [dangling names](../dangling-names.md).

**Test.** `TestAChangeThatLeavesANameDanglingIsNotAdmittedAndStillReplays`, and `lab/cases/use/upgrade-stops-service-with-old-name`.
