# old-draft-stops-service-unseen

**Found by** a model tester of the fixes to changes of the plan.

**How it showed.** With 13b75d06, the operators drafted and signed the retirement of a link that an application's service avoids. Each was shown "no route changes", which was true then. After the upgrade, `plan apply` committed it with no objection, and the service was stopped for good. It showed in 2 of 2 runs on real bridges. The new draft named the service, in 1 of 1.

**Promise.** docs/operating/changes.md: `apply` refuses a change "if it would now do harm that its signers did not see".

**Class.** drop. The fix f6c69040 caused it.

**Cause.** `CheckPreview` works out what the signers saw by running today's `EffectOf` on the file's cabling. So each kind of harm that this release has added counts as shown, though the earlier release showed none of them. A cabling with no `time` marks such a file.

**Fix.** For such a file, `apply` takes none of the new kinds of harm to have been shown. An old file with no cabling cannot be told from a new one, but it holds no application's service.

**Test.** `TestAnEarlierReleasesDraftShowedNoServiceByName`, and `lab/cases/use/old-draft-stops-service-unseen`.
