# lost-predecessor-stops-start

**Found by** a model tester of the core, by reading the store.

**How it showed.** c3 had a snapshot, was pardoned, and voted again. Its file `predecessor` was then emptied. It did not start, and said "the data folder is not this controller's: it is of member 3, not 8".
It showed in 4 of 4 runs. In 3 of 3 controls, where `owner` was emptied instead, c3 voted again.

**Promise.** A controller with a damaged or missing file knows that it has lost its memory, catches up and rejoins. **Class:** hang, of one controller, until someone empties its folder. It takes damage between a pardon and the next checkpoint.

**Cause.** `Inherit` (`internal/storage/store/inherit.go`) leaves the former member's number in the snapshot, and notes it in `predecessor`. That file has no format number or checksum, and the manual does not list it.
`folder.heirOf` ignores a failure to read it, so `readBase` refuses the snapshot as another member's.

**Fix.** The file is gone. A snapshot passes if its member has a lower number than the folder's owner, and no roster in it lists both. Names cannot tell, as the snapshot's lineage is older than the heir.

**Test.** `TestAnHeirOpensWhicheverFileIsEmptied` in internal/storage/store; `lab/cases/core/lost-predecessor-stops-start`.
