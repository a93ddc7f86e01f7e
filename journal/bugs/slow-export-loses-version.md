# A slow `export csv` lost its version

**Found by.** The tester of the fixes to reads and plan changes (a model), by asking who relied on the holds that listings used to leave behind.

**How it showed.** With the controllers' API limited to 2.5 Mbit/s, a network of 600 switches took 10 to 13 s to read. `export csv` then failed with
"the version is no longer held". `export graphml` worked, and so did the released `cairnctl` against the same controllers.

**Cause.** The export reads the network, and then the flows at that version. A listing used to leave its version held for a minute. The fix of
[hold-silently-lost](hold-silently-lost.md) made it give the version back as it ends, so nothing kept it between the two reads.

**Fix.** The command holds its version from start to end, as `trace` and `audit` do. No other command names the version of an earlier read without a hold,
but for `plan apply`, which expects old versions to be gone.

**Test.** `TestASlowExportKeepsItsVersionFromTheLinksToTheFlows` in internal/cli/read.

**Cost.** A few more round trips for each export. A program that passed a listing's version to `At` seconds later must now call `Hold` first, as the manual always said.
