# guard-ignores-cut-between-sites

**Found by** the tester of the operator's tools (a model), on seven real controllers in three network namespaces.

**How it showed.** dc2 was cut from dc3, and both reached dc1. Writes went on, and `status` said "0 more may fail". `plan apply` took the replacement of a working controller of dc1 with no `--force`,
and all writes stopped. Without the cut they went on.

**Cause.** The guard of [change-stops-writes](change-stops-writes.md) counts every controller whose phase is voting. The fix of [margin-ignores-cut-between-sites](margin-ignores-cut-between-sites.md)
taught only `status` that a quorum must all hear each other.

**Test.** `TestAChangeThatWouldStopWritesDuringACutBetweenSitesIsRefused` in internal/cli/operate.

**Fix.** The guard had its own count of who votes, beside that of `status`. It now asks the same summary for the largest group in touch among the controllers that stay.
A liar that claims to hear nobody takes only itself out of that group, so it cannot hold up its own eviction, or another's. It costs nothing.

**Test.** `TestAChangeThatWouldStopWritesDuringACutBetweenSitesIsRefused` in internal/cli/operate.
