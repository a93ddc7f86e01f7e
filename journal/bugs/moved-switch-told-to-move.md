# moved-switch-told-to-move

**Found by** a tester (a model), by reading the new `switch` and `link`.

**How it showed.** Until an upgrade was finalized, both said of every switch that it takes no services, and to run `cairn-agent move` on it, also if that had been done. In Go, `Conditions` gave it no faults.

**Cause.** The view records no condition under the earlier rules, and a missing one was read as a fact.

**Fix.** `Conditions` proves the version's rules in the same request, and sets `NotFinalized`. `switch` then says what it cannot show, and `link` gives no advice.
The plain API's `Switch` still gives `forwards` as false meanwhile.

**Test.** `TestNoMoveIsAskedForWhileTheViewCannotRecordOne` in internal/cli/read.
