# Leads from a model tester of the fixes, at 0effc1ae and c1e9e844

## Second reading of changed tests

A model that wrote none of them read the differences. Of these it ran only `deploy/alerts_test.yml`, which passes.

| Test or case | As strict as before? |
|---|---|
| `bad-name-breaks-history`, `quiet-stream-reset`, `watch-message-over-grpc-limit` | Yes. Each only gains a token. |
| `fragments-take-anothers-label` | Yes, for the leak. Fragments still pass `ct` first, and both tenants must get packets. With reassembly off, neither it nor `fragments-take-anothers-port` tests the checks of `mislabel.go`. `TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll` still does. |
| `TestEveryCallerNeedsATokenOfOneOfThePlansReaders` | Stricter. It calls the real listener as the mirror's own user, and adds another mirror's token. |
| The deleted tests of a socket's owner and of proxies' headers | Nothing is lost. That code is gone, and the test above refuses a local caller. |
| `TestWhatAClientSendsToAFalseMirrorOpensNoTrueOne` | Yes. It also demands that a token was sent. The true mirror restarts in between; the relay to a running one is a separate known bug. |
| Five of the console's former known bugs: owners, repaired rows, the map, roles, the stale mark | Yes. Three now check words as well. The helper looks for "and 1 more" in the whole card, since that line has its own element now. |
| The console's expired token | Stricter. A real mirror refuses a real token, where a stand-in gave the text. |
| The other console tests | Yes. Their assertions are unchanged. A proxy now adds the token, so only one test has the browser send it. |
| Alerts: the liar's copies, and `CairnRelayedSwitches` | Yes. Only names and labels changed. One liar can still raise that ticket, which now names it. |
| Alerts: "cut pairs page once they use up the margin" | **No.** It now feeds in the finished margin, so it tests only the median. `TestEveryControllerCountsACutBetweenTwoOthers` covers one cut among four. Neither checks the metric for two cut pairs among seven, or for a cut pair and a dead controller. Its name and comment still describe those. |
| `FuzzRead`, also with `Bare` | Yes, for all that `Write` writes. It no longer compares `Exempt`, which is more than a remark: without its `none` rows a folder can be refused. `Bare` names the fields to compare, so a new one is left out silently. |

## What held

Each ran once.

| Tried | Result |
|---|---|
| An archive's disk filled and freed at random for 45 steps, with flapping links and changes of the plan | Nine stalls ended. Its histories equalled a second archive's, and every third version could be read. |
| A kill and a start of a mirror on a full disk, and `--retire` there | Reads were fresh. `history` and `why` printed `NOT SEARCHED`. |
| A lossless recovery while the archive's disk was full, with and without a kill of the mirror | The archive had no gap once it had room. |
| Another program filled a controller's disk six times, while an archive was away | It stayed up, fetched its blocks again, and passed `inspect`. The archive had no gap, though the other six then lost their copies. |
| `service list` and `service status` with six controllers paused | They were stale, and otherwise the same as with seven. |
| `service watch` through pauses of six and of seven controllers | It turned stale after 2 s, and fresh again. |

## From reading, and not shown

- `cairn:controllers` counts old and new addresses for 15 minutes. After a recovery that replaces four, an alert that needs more than f controllers needs four.
- With the new rules and old controllers, `CairnNoSpareController` has no metric, and is silent.
- A mirror still takes tokens that name no audience, so those of old clients can be collected as before.
- `cairnctl token --mirror https://HOST/cairn` sends `HEAD /cairn`, which many proxies redirect. It now adds the slash.
- `import` takes `frozenset({1, 2})`, `set()`, `None` and `nan` for names of ducts. The first two are now unwrapped; the others can only make links seem to share a risk.
- A new archive whose first view cannot be written claims to lack nothing. If it restarts before it has room, it may begin later.
- A checkpoint that can never fit deletes all but one segment of kept blocks before its controller stops.
- With fewer than three controllers in reach, `trace` of a mistyped service loads every flow.

## Not tried

Moved folders, BGP sessions, `provision.py`, the console, the feed's size, bad sectors, the lending of views and bd340732's salvage were only read.
