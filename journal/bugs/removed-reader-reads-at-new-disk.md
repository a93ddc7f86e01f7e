# removed-reader-reads-at-new-disk

**Found by** a model tester of the core, by reading the API's guard.

**How it showed.** The founding reader's key was removed, and a later change gave s1 a new role. Then c3 got an empty disk. A plain call with the removed key began as c3 started, and its body ended 6 s later. It got a fresh answer with the new role.
It showed in 4 of 4 runs. In 3 of 3 controls, where c3 kept its disk, the key was refused. The case slows c3's syncs by 100 ms, in place of the time that a large view takes to fetch.

**Promise.** The API admits only readers' keys. **Class:** hole.

**Cause.** Until a controller shows a version, `Ring.Plan` (`internal/query/versions/ring.go`) gives the plan that it started with, which for an empty folder is the founding plan. The TLS check in `serveAPI` and `service.identify` (`internal/query/api/api.go`) go by that.
`service.guard` checks once, before it reads the body, and the answer is of whatever version is newest up to 30 s later. Only `service.stream` checks again.

By the code, a restored or long absent controller does the same for each key that was removed since, and any key can read for 30 s past its removal. `recoveryStep` (`internal/controller/recovery.go`) has the same check, and `giveEvidence` then reads the whole view from the disk.

**Fix.** A controller's API and a mirror check the key again at each write of the answer (`web.Rechecking`). The plan is then at least as new as the answer, whichever call made it. The steps of a recovery do not go through that. `giveEvidence` has its own second check, against the plan of the view that it sends, and the other steps give only signatures of a signed order.

**Test.** `TestAKeyThatIsRemovedDuringItsCallGetsNoAnswer` in internal/query/api, and the case `lab/cases/core/removed-reader-reads-at-new-disk`.
