# A forged link between two revoked switches came back from an export as a planned one

**Found by.** The tester of the fixes to reads and plan changes (a model), by reading which status wins when several apply.

**How it showed.** Two switches raised an unplanned link at cost 1, and both were revoked, as after a theft of their keys. `export graphml` and `import` gave it as an
ordinary link, and a draft from `export csv` planned it at a floor of 1. It would have carried routes once the two had new keys. With one end revoked it was left out.

**Cause.** Two fixes met. The readers of [an export](export-import-plans-quarantined.md) go by the word "quarantined" under `why`. A link with
[both ends revoked](retired-pair-quarantined-for-ever.md) no longer has that word, so that its alert ends.

**Fix.** The exports mark every link that is up with no floor or below it, whatever its status. The alert is as it was.

**Test.** `TestRevokingBothEndsOfAQuarantinedLinkDoesNotGetItPlanned` in internal/cli/read, for an unplanned link and for one below its floor.

**Cost.** An export calls such a link quarantined, and `cairnctl links` does not count it so.
