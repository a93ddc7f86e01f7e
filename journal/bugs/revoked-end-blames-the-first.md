# A service whose last switch is revoked blames its first

**Seen.** After the revocation of a service's last switch, its status said that the plan forbids its path, at its first switch. That switch had nothing wrong.

**Cause.** A chain with a revoked stop is a breach, and every breach was put down to the first switch, before any other fault was looked for.

**Fix.** A breach first names a revoked stop, if there is one.

**Test.** `TestAServiceWhoseLastSwitchIsRevokedBlamesThat`, in `internal/query/census`.
