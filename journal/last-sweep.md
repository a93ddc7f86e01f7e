# The last run of all cases

The lead (a model) ran each fixed case once at c2810870, 18 at a time on 24 cores, and then the large ones on 10 to 12 cores each. The open ones ran in CI.

| Case | Result |
|---|---|
| 452 cases, and four of the large ones | Right |
| `mend-waits-for-flow-backlog`, `outage-leaves-long-deadline` | Showed their bug under that load, and were right once on ten cores of their own |
| `slow-link-then-stall` | Showed its bug on ten cores, with a worst second of 1,347 ms and a median of 430 for the whole run. On 32 cores, two runs were cut short after two of their three tries, and none of those four showed it. |
| `dummy-counts-as-delivery` | Its set-up fails, as this kernel has no dummy interfaces |
| `large-switch-reboots-late`, `cram-misses-promise` | Right three times each at a9b02f8f, on a quiet machine, and not run since |
| `archive-gap-after-burst` | Not run. Nine of its twenty rounds had passed a little earlier. |

Earlier, at a load average of 130 to 500, five cases of bridges failed once each, and were right in this run: `role-change-drops-all-paths`, `third-agent-shuts-gate`, `upgrade-with-stated-room-loses-packets`, `changed-service-loses-its-zone` and the set-up of `full-table-bypass`. None was traced.

`go test ./...` passed on two cores at 758e4113, in about half an hour.
