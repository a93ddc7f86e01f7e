# package-version-and-boot

**Found by** a tester (a model), by reading. **Area:** ops.

**How it showed.** A package built from a tarball was 0.0.0, which sorts above every `0.0.0~DATE-HASH` from a checkout, so `apt` took each upgrade for a downgrade. The units waited for neither the time nor the data's volume. After any upgrade `needrestart` could restart all controllers at once.

**Fix** (another model). `deploy/version` gives the release's number, and then the commit's time and hash, from git or from what `git archive` filled in. The number had to rise above 0.0.0, since that one is installed somewhere. It is raised by hand; if that is forgotten, commits still sort.
The controller and the mirror come after `time-sync.target`. The agents do not: the way to the time server may lead through their own switch.

**Not tried.** A real boot, and a real `needrestart`: its file was only parsed.

**Test.** `TestVersionsSortByReleaseAndCommitWhereverTheSourceCameFrom`.
