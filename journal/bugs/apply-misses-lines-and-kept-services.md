# apply-misses-lines-and-kept-services

**Found by** a tester (a model) who tried lines from the manual.

**How it showed.** `--dry-run` passed a file that `apply` then refused, since a row met a service that the file lacked. With 301 such rows, 256 were saved before the refusal. And a sound file was refused if a line took a port that a later row gave up, or the reverse.

**Cause.** The check knew only the file and the plan. The order of the writes knew only exchanges of the same prefix, port and VLAN.

**Fix.** The check starts from the services that are kept. The order goes by `Circuit.Rivals`, as the view does. A conflict with another application is still found only by the write, and the manual says so.

**Test.** `TestApplyMovesAServiceOffAPortBeforeALineTakesIt` and `TestApplySavesNothingOfALongFileWhoseLastRowMeetsAKeptService` in internal/cli/provision.
