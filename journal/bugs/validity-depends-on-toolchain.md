# A block's validity depended on the toolchain

**Found by.** The reviewers of the code and of agreement (models), by reading.

**How it showed.** It was never run, for want of a Go with other tables. The test swaps the tables that `unicode.IsPrint` reads.

**Cause.** Notes, reasons, regions and ports had to pass `unicode.IsPrint`, which grows with each Go release. Two builds could judge one change differently.

**Fix.** Replaying and decoding use `netfile.IsVisible`, a fixed list of the invisible characters. It takes all that any build has taken, so no stored plan is refused. New changes must also keep to the characters of Unicode 15.0, by a table of that version, so released readers can show them.

The same reviewer found that `hasUnknown` looked only at the top of an edit, so a later release's field within a link or drain was skipped. New changes and founding plans are now checked at every depth, and so is the signed part round the edit.

**Test.** `TestValidityDoesNotDependOnTheToolchainsUnicode` and `TestALaterReleasesFieldIsRefusedAtAnyDepthAndStillReplays` in internal/state/plan, and `TestVisibleTextIsWhatUnicode15Prints` in internal/state/netfile.

**Cost.** A second decoding of each change and of the founding plan. Newer scripts and emoji cannot be used in a change.

**Tried and weighed.** Pinning everything to Unicode 15.0 was simpler, but would refuse the stored data of a cluster that was built with a later Go. I first walked each change by reflection, and gave that up unmeasured: a founding plan has 180,000 links, and is read at each start.
