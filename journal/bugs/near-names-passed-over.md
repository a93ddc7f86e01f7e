# Policies under a copy's name were passed over

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** With `policies copy.csv` and no policies.csv, `init` founded a cluster with no policy. So did five other such names.

**Cause.** The check listed the endings that it knew.

**Fix.** When a file is missing, any table in the folder is refused that has the file's word anywhere in its name, or its columns in a header. Editors' lock files and the import's `.bak` copies are not tables.

**Test.** `TestPoliciesUnderANearNameAreNotPassedOver` and `TestPoliciesUnderAnyNameAreKnownByTheirHeader`, in internal/state/netfile.

**Cost.** It reads up to 64 KiB of each other table in the folder. A file such as `old policies.csv` must be moved out of a folder that is meant to have none.
