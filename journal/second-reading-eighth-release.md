# A second reading of the eighth release

A second reader (a model), who wrote none of the changes, read the difference from 5be4ffd7 up to 1f5bd10c: every changed test, case, oracle and check of CI, and then the product outside the new forwarding packages. Tests that came with those packages were not read.
A verdict rests on reading, unless it says what was run. No seed, load or time limit of a released test has changed. One new case, `old-copy-over-running-archive`, gave a wait of its set-up 60 s in place of 20.

## Looser

| Test or check | How | What came of it |
|---|---|---|
| CI's further plays (not declared) | A Go test, drill or case that failed was played once more if it had met a stall, of 100 ms on its cores or 500 ms on the disk. So is a case whose set-up fails. The old CI gave that only to open bugs. The excuse did not ask why the test failed, and a stall is just what brings a race out. | **Narrowed,** by d852ef78 and 6306ce11: a core's stall must last 250 ms, three plays of three must be right, and a crash, a race, a checker's finding and a drill have no excuse. It is still looser than no second play, since no exit status tells a late answer from a wrong one. Read each excused log as a failure until it shows a timeout. |
| Fuzzing and property tests (not declared) | 10,000 new inputs for each target, and fresh seeds of `rapid`, used to fail the run. The gate now has a stored corpus and one seed, and new inputs are hunts that fail nothing. | Stands. They are still run and reported. A find must become a stored input. |
| `ovs/seeded-trial` | It is a hunt, and it has shown leaks on starved cores. The old CI did not play it at all. | Stands, with a known issue. |
| `ovs/lost-farewell-drops-link` | The loss lasted until the agent had exited, and now lasts 100 ms. **The fix does not pass the old script.** On a slow machine the loss can also be over before the signal comes, and the case then passes unearned. | Right. A loss for as long as the agent runs is a one-way cut, which must take the link down. `TestAFarewellOutlastsTheLossThatALinkDoes` does not depend on that race. |
| The simulator's `checkNamed` | Once a replica says that it has dropped a change, its earlier batches may be left out. The oracle takes the replica's word. | Right: the lane starts afresh by design, and the checks that every report commits are unchanged. Nothing checks that the drop was called for. |
| The record check's `mayBeShunned` | Either end's revocation excuses a spare link that an answer does not describe. | Right. Five new rows hold the excuse to that. |
| The record check's `await` | One wait may run out on saturated cores. The run then exits with 3, which does not fail CI. | Right. It never exits with 0, and a breach still gives 1. The old CI did not run it. |
| The judges of writes, in the record check and in `lab/blackbox` | For a while any write that was archived with no outcome passed, whatever its nonce. | **Replaced,** by 26404ea4 and e045492c. Both now work out from the nonces which writes must be superseded, fail a missing outcome, and hold two holders of a key to their order, which is stricter than before. A write whose caller was told that it failed may be in the log, but only superseded. That is right, since it changed nothing. |
| `TestAMirrorWithAnArchiveOutlastsTheFailureOfItsOwnTrustFile` | It is inverted: the archive must grow while the mirror's own trust file cannot be written. | Right. The stall was there so that a start could open the archive, and a new test starts it from an old trust file. The stall is still demanded for the archive's own copy. |
| `TestUpgradeAndGoBackUnderLoadWithALiar` | It leaves out promise 4 and the timed rule of staleness. | It is new. So nothing shows that a rolling upgrade keeps promise 4. |
| `TestTheCopyEqualsTheKernelAfterAnyCommands`, `router.read` | A survey's error did not fail them. An [earlier reading](leads-paths.md) named the mend, and nobody made it. | **Mended,** and run. |
| `TestWhatNoRouteShowsIsReported` (not declared) | It no longer failed if the neighbours could not be listed. | **Mended** by the same helper, and run. |
| `TestASupersededFolderIsBackedUpAsItWas` | It was declared to assert the same output, but no longer checked that the backup has version 2. | **Mended,** and run. |
| `TestATrimmedFeedRefusesALateWatcher` | An exact count of differences became a lower bound on bytes. | **Mended,** and run. |

## As strict

| Test or check | Why |
|---|---|
| The store's three tests of `Verify`, and the controller's of a deleted file | The new ones harm every file in three ways, over the same 30 seeds. The two of the log want the sync itself to fail, which is stricter. |
| The backup tests with `?` | They want the same output, and the new error too. |
| The mirror's two tests of volumes | They have moved to `storage/volume`. |
| `TestAWriteThatLosesItsNumberUndoesNoLaterOne` | It keeps its rows, under rules 3, where such a write can still fail. `restarted-writer-reorders-writes` is stricter for rules 4. |
| `TestARefusedWriteIsSavedAndChangesNothingElse`, `TestAReadWaitsForNoLoadOnceTheControllersAreBack`, `TestAControllerThatIsTooOldHaltsAndAccusesNobody`, `TestLaterRulesAreToldFromDamage`, `founding.txt` | Each number is still exact, and follows from the change. |
| `TestAStaleAnswerIsTheBestInReachWithItsOwnAge`, `TestTwoStolenKeysCannotCertifyAFalseView`, the dashboard's test, `LayServices` | Only the set-up changed. |
| `TestAStaleRouteKeepsItsDeadlineWhileTheNetworkLoads` | It now demands the answer. It shows fewer round trips, not that a large network loads in time; the README states that limit. |
| The two tests of NetBox's names | Every old row is there, and is now judged with and without `--by-names`. |
| `TestApplyReadsTheFencesForAFirstService`, `network.txt` | The refusal stays, and names the service. |
| `routers/nftables-unseen`, and the agents' capabilities | The case keeps its trigger, and asks for more. The other cases follow the unit. `TestAnUnwritableTrustFileEndsNoController` is stricter too. |
| `TestAMirrorAndAReaderWhoseKeyIsNotInThePlanSaySo` | It takes three refusals of four, which is when a denial is sure, and now demands the reason. |
| The tests of `Width`, which have left `agent/ovs` | Only names changed. |
| `TestUpgradeAllControllersTogether` | It has the same assertions for the same four releases, and a finalize. |
| `lab/check` | It allows the moves to rules 4, and now demands that the operators have signed for them. |
| The simulator's excuse for a halt | It covers only a node that is limited to earlier rules than were signed for, which no old test has. |
| Four cases that exit with 3, not 2, on an unfit machine; `plain`, `shop` and `leftover-seal-halts-survivor` | The thresholds are the same, and sleeps became waits. |
| `.ci/run` | Each old stage is there, over the same packages, with the same mend of the race detector. It adds the fixed cases, the record check, two linters and a fifth release. A test program may take 40 minutes, not 30, and a hunt is ended after 20. A job that needs more cores than there are is `NOT RUN`, which does not fail. |

## Two that had no reader

- **f645d9e5** inverted two tests of sentries: a packet that has only a bar now takes the operator's flows. **Looser, and right.** Bars between owners are widened to prefixes that are for no service, so the old tests demanded a drop of the operator's own traffic.
  A packet that is for a tenant's service has an admission, and both tests still demand its drop, with room and in a full table, and after a replug. [Tenants](../docs/using/tenants.md) says that the rest may be taken by your flows.
- **`querier-stops-appliance`** had been closed by turning its trigger off, which was **not acceptable**. The trigger is back, and the bug is in `open.txt` and the known issues.

## The product

| Find | Shown by | What came of it |
|---|---|---|
| With its data outside the unit's own folder, a controller could not be backed up: [backup-outside-the-unit](bugs/backup-outside-the-unit.md). | A new case | Fixed. |
| After a suspension, a stale answer could give an age near zero: [suspension-resets-age](bugs/suspension-resets-age.md). | A new test | Fixed. |
| A backup tool that puts a file's times back stops a running controller. `cpio -o -a` and `touch` do. `chown`, `chmod`, `rsync -a`, `touch -a` and GNU `tar --atime-preserve` do not. | One run of each, on seven real controllers | Nothing is lost, and it votes again after its restart. The stamp cannot tell this from an old copy that is put back in place, so safety wins. A nightly job of that kind on all seven would stop writes for their restart. |
| "An unconfirmed write never applies after a later one" is false between two processes that hold one key together. A leap may pass a run that began before it. | `TestAWriteAppliesOnlyInItsRunsOrder` asserts just that. | The manual and the Go comment now promise it only within a process, and across a restart. |
| Once an upgrade is final, a program of the last release cannot give a stale route or a service's status with fewer than three controllers in reach. It says that it is too old. The steps of an upgrade had only the users of `Client.Copy` rebuilt. | The old `cairnctl`, on a finalized cluster with five controllers stopped | The step now names every program that uses the client. |
| Before Linux 5.19, `kernel.unprivileged_bpf_disabled` refuses every call of `bpf` without `CAP_BPF`. A router's agent then reports that it cannot read `tcx`, which such a kernel lacks, and each audit exits with 3. Its log blames `CAP_NET_ADMIN`. | Reading, and the kernel's patches. No such kernel was at hand. | It errs to the safe side. The manual now says what to give the agent. |

Also run, with nothing wrong: nine reads by the new `cairnctl` of seven old controllers, ducts included; a roll forward and a finalize; then the same reads, a drain and an export by the old `cairnctl`. The old one reads a new backup from before the finalize.

## Leads

- The watch of a folder trusts that a file's time of last write moves only when it is written. A network or FUSE file system that sets it again at a flush would stop the controller. The requirements ask for a local disk. The archive has no such requirement, and would begin a new log at each write.
- A mirror forgets the damage that it has met in a log whose stamp changes, even by `touch`, until it reads that part again.
- A mirror that has once been fresh and is then cut off answers a key that is newer than its plan with a final refusal, so the client gives `ErrDenied`.
- Between the package's installation and a controller's restart, the nightly `backup` fails with `tls: bad certificate`, which does not name the cause.
- Which waypoints have no filter is worked out twice, in `client.Unfiltered` and `lookup.Unfiltered`. They share their parts, but not the test of whether there has ever been a service.
