# An old folder undid a rollback

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A folder set a cost to 999, and another change set it back. The next draft from the folder set 999 again.

**Cause.** The check compared the export with the present plan, in which a value that changed and changed back looks untouched.

**Fix.** That comparison is exact only across one change. So `.exported` now holds the number of its plan, and a folder that is several changes behind is refused, with all that it would change. To let one folder serve for change after change, a draft that passes brings `.exported` up to the present plan. A forced one does not.

**Test.** `TestAnOldFolderDoesNotUndoARollback`, in internal/cli/operate. `TestAnExportServesForChangeAfterChange` passes unchanged.

**Cost.** After two changes by others, even unrelated ones, the folder must be exported again. `draft` writes into the folder. A folder with no `.exported` has no known age, so only its policies and firewalls are guarded, as before.

**Tried and weighed.** Recording what each draft took from the folder would refuse less. But it misses a copy of the folder, and cannot tell a draft that was rolled back from one that was never applied.
