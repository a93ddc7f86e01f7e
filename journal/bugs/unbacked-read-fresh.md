# unbacked-read-fresh

**Open.** It is what was left of [copy-ahead-of-disks](copy-ahead-of-disks.md).

**How it shows.** A stale controller shows all that its own disk has. A `Client` without a local copy reads at the third highest version that is claimed, and calls that fresh if three others vouch for an older one.
So with three that are stale or lie, a fresh answer can be of a version that fewer than five have on disk. That version is certified, and is never lost. But if all then crash and only three return, those may not show it until five are back.

**Why it is not fixed.** A poll could go by each controller's newest backed version. But a read also takes a later version from the controller that leads a route question, from one that has let the polled version go,
and from the client's own floor. A fact's proof needs one controller only, and a certificate does not say whether its version is backed. Each of these would need the word of three, which is another round trip for every read.

**Test.** `TestAFreshPollNamesOnlyAVersionThatIsBacked` in client, marked as a known issue.
