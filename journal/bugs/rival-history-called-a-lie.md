# rival-history-called-a-lie

**Found by** a tester of recoveries (a model), before the release.

**How it showed.** On real programs, clients, local copies and a mirror that had followed a rival list of controllers called an honest controller a liar: "signer 9 is not a member of epoch 2". The clients raised a `LieError`, and the mirror counted an offence. They did the same to the honest controllers of a void order.

**Cause.** A certificate was checked against the roster with its epoch's number, though it names its roster by hash. And every error of `Advance` counted as a lie.

**Fix.** A certificate or a change that names another roster is `ErrUnknownEpoch`, like one of a newer epoch. That and a void order accuse nobody. A liar gains nothing, since it could always claim a newer epoch. Agents still log "false or malformed message" with the reason, and count nothing.

**Test.** `TestAReaderCallsNoControllerALiarForFollowingAnotherHistory`.
