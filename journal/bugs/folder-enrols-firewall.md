# A folder of unknown age enrolled a firewall

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A new switch with the role `firewall` was drafted with no `--force`, and routes left the real firewall for it.

**Cause.** `CheckPolicies` went through the plan's switches, so it never saw a new one.

**Fix.** It goes through the folder's. Naming the switch with `--switch` is consent, as for a known one.

**Test.** `TestAFolderOfUnknownAgeCannotEnrolAFirewall`, in internal/cli/operate.

**Cost.** Nothing.
