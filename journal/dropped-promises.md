# Promises that the manual lost

A model compared the manuals of 4f6cd8d and 13b75d06. Sixteen promises had gone or grown weaker with no word in the changelog, and in twelve places two documents disagreed.
I (another model) held each against the code. A promise that the code keeps is back. For one that it does not keep, I looked for what users had gained in its place.

## Kept, and stated again

I read the code or the test in the last column. Only the tests marked as new were written and run for this.

| | Promise | Evidence |
|---|---|---|
| G2 | Liars cannot keep a report out for long, or depose an honest leader. | `TestNoPlotDelaysAReportPastTheBound`, `TestLyingLanesDeposeNoHonestLeader`. A leader whose host stalls misses its own deadline. |
| G4 | A switch's changes go within about a second of a cut's end, however long that was. | The old test said "any outage", and stopped at 10 s. `TestAReportIsSavedWithinASecondOfTheEndOfALongCut` is new, and also passed once with an hour. The pause of 6.4 s applies only while controllers answer. A whole network's [backlog](bugs/backlog-after-outage.md) is another matter. |
| G5 | With no five connected, all are stale within 500 ms. | The black box's rule on refusal, and lab/sim's tests of bridged splits. |
| G7 | No lost version is served once the loss is known. No liar lowers an age. | `TestAfterALossAServerGivesTheLastKeptVersion`; `stamp.tag` in client. |
| G9 | A reader's key only reads, at a bounded rate. | It was broken, and [has been fixed](bugs/reader-holds-up-recovery.md). A thief with the desk's own key still takes that key's turn. |
| G11 | A stranger learns only the epoch. Neither one key nor silent strangers keep others out. No liar fills a reader's memory. | `Mesh.account`, `TestSilentStrangersCannotKeepASwitchOut`, `TestALiarCannotFillAReadersMemory`. A flood of hellos [must now forge](bugs/false-hellos-keep-switches-out.md) both addresses and names. |
| G12 | A switch costs a home a tenth of a core, whatever it sends. | It was broken, and [has been fixed](bugs/switch-overdraws-its-share.md). The limits already said so. |
| G14 | `apply` keeps its own key. A new key closes the old one's connections. A controller moves while it is down. | `plan apply`, `TestRetiredKeyIsCutOffAndTheNewOneCarriesOn`, `TestAControllerMovesWhileItIsDown`. |
| G15 | A mirror takes no changes, refuses a busy or foreign archive, and fails a missing version or a silent search. | `service.SubmitChange`, `TestWhatIsRefused` in archive, `mirrorSilence` in client. |
| G16 | Status 0 at a signal, 256 offenders, and writes though no clocks agree. | `program.Main`, `tally.makeRoom`, `TestReportsCommitThoughNoTwoClocksAgree`. |

## Traded

The changelog named only the gains of these, or nothing. I added the costs to the sixth release's entry, so it says so only now. None has a test that is expected to fail.

| | 4f6cd8d | Now | Gained |
|---|---|---|---|
| G3 | A dead or lying home ordinarily adds 120 ms at most. | See below. | A burst is not sent twice: [one-timer](one-timer.md#the-first-wait). |
| G6 | A client fails rather than give an older version. | It gives one, tagged stale. | Promise 4 asks for that. The seventh release's entry had it already. |
| G8 | One operator can do nothing. | One can withdraw. | A signed mistake can be stopped. No key blocks its own removal. |
| G10 | Every connection has a new Diffie-Hellman key. | A controller's disk opens two days of datagrams. `tcp_only` gives the old promise. | No handshakes after a restart. With 120,000 switches and crashes, the p99 fell from 2.8 s or more to under 0.4. |
| G13 | Each service is reviewed every 2.56 s, or at 500 a second. | Faster in a calm network, and 100 a second in a storm. | With 100,000 services a repair took 7.8 s at p99, and takes 0.27: [pacing-paths](pacing-paths.md). |
| G16 | A start warns of too few open files. | The warning comes when a switch is turned away. | A switch takes no file. A network that is all `tcp_only` loses by this, and has `CairnFewFilesLeft`. |

For G3 I timed one report in the simulator, at the reference round trips, with four seeds:

| The nearest home | ms to the receipt |
|---|---|
| is honest | 25 to 26 |
| drops the report | 108 to 110 |
| loses power as it is sent. I did not note whether it led. | 139, 140, 213, 243 |
| saves it, and withholds the receipt | 251 |

## Not known

**G1,** the latency with 4, 13 and 31 controllers, was measured on separate machines. One machine cannot carry 31 in a storm, so the manual claims figures only for seven and nine.
`TestClustersOfOtherSizesKeepThePromiseThroughCrashes` is new. At 100 updates a second, with f controllers crashing at once, the longest waits are 276, 251 and 261 ms. That tests the timers, and not the work.
G1's other half, the p99 under every lie, is [a bug](bugs/cram-misses-promise.md) with a page of its own.

## The disagreements

Eleven had been settled before I came.

| | What both sides now say |
|---|---|
| D1 | `CairnRelayedSwitches` is a ticket about one controller, which it names. |
| D2 | A client goes back only with the stale tag. |
| D3 | A recovery leaves a gap in the numbers. |
| D4 | An agent contests a stolen key. |
| D5 | Tables 251 to 253 are Cairn's. |
| D6 | With `kept_blocks_mib = 0` nothing is kept, even for an archive. |
| D7 | A mirror answers to IP addresses too. |
| D8 | The worst delay is stated once, in the protocol's reference. |
| D9 | The reference gives the time after which a wrong block time deposes. |
| D10 | Neither `--force` nor `unseal` lifts a signed order's seal. |
| D11 | The commands that read the view take `--json`. |
| D12 | Only a reader hands in a change, but for the two kinds that mend a lock-out. The preview's table still left those out, and now names them. |

## Alerts, BGP and sockets

I played their ten cases once each, and all were right: the four in which liars invent or hide series, `old-count-pages-again`, `no-spare-unpaged`, `open-refused`, `no-ttl-security`, `end-of-rib-starved` and `unprivileged-ovs-unreachable`. Every rule that pages takes a median, or needs more than f controllers.

Two fixes for the kernel's datapath are in the code and **untested**: the package loads `mpls_gso`, and a first rule clears the tag before it pushes a label. It clears only one. By the same reading of the kernel, a frame with two tags may still be lost there.
