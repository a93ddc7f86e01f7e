# abandoned-order-erases-saved

**Found by** the tester of the operator's tools (a model), by following the steps for a lost site on real controllers, with one slip.

**How it showed.** An order was drafted with no loss, and sent to the operators. The site came back before they had signed, so the survivors were
unsealed, and the cluster certified a new policy. The operators had not heard, and signed their copy. One new controller applied the order and
started. The running controllers took the order from it, and dropped every version since the seal. The policy was gone from fresh reads and from
their disks, and nobody had passed `--accept-loss`.

**Cause.** The conditions of an order lived in `recover apply`, and in unsigned fields of its file. But an order travels: from a peer, from a stranger, in a trust file,
in a backup. On each of those ways the signatures alone decided.

**Fix.** The conditions are now signed, as the roster's `terms`, and whoever can see that one is broken refuses the order (`internal/signed/cert/terms.go`).

| Rule | Who applies it |
|---|---|
| It takes back no version that I have seen final, unless that is dated within the accepted loss. A loss is accepted up to the time of the draft. | controllers (peer, stranger, trust file), switches, clients, copies, mirrors, `recover draft`, and `backup` before it replaces a file. If a loss is accepted, [only kept controllers](returned-sites-split-cluster.md) and those two commands. |
| If it counts me as a survivor, I have not voted since. `unseal --abandon` counts as a vote. | controllers |

The terms are in the roster because its hash is in the digest already, so parties of older releases still verify the order. Stored orders have no terms, and open as before.

**Wrong guesses, and ways not taken.**

- A look at the controller's own head seemed enough. It is not: a voter may have helped to certify a block that it has not seen final. And two unsealed survivors
  that are cut off have seen nothing new, but make a quorum with three newcomers, beside the five that go on.
- "A survivor never follows an order from a peer" is simpler, but a disk image from before the seal could then never catch up. Hence the vote counter.
- A flag for "loss accepted" would have left the same bug for an order that is drafted from backups and then abandoned. Hence the time.
- The first error for a view that is dated after the draft blamed the desk's clock. Simulator seed 497 had the controllers' clocks ahead instead. Hence `--loss-until`.
- Having the survivors countersign before anybody follows would protect parties that have seen nothing. It needs a second trip of files round the machines, and cannot cover a recovery from backups.

**What is left.**

- An agent or client of an older release cannot tell. For a controller with an empty disk see [abandoned-order-stops-controllers](abandoned-order-stops-controllers.md), and for the others [abandoned-order-leads-off](abandoned-order-leads-off.md). Such a party hears of the order
  only from a controller that it knows, and the honest ones that hold later versions do not pass it on.
- Newcomers that are a quorum by themselves, or with survivors that were left sealed and then applied the order, start a second cluster. The first keeps all its versions.
- If more survivors lie than the draft allows for, and a saved version is lost, those who saw it now refuse the order and need its trust file by hand.
- An old copy of a folder that is exactly one vote behind, and is sealed and abandoned, no longer shows that vote as forgotten.

**Cost.** About 150 bytes in the roster. A switch copies one header with each receipt that it takes, and a client one more number with each read.

**Tests.** In `internal/cli/rescue`: `TestARunningControllerKeepsWhatAnAbandonedOrderWouldLose`, `TestALiftedSealVoidsTheOrderBeforeAnyVote`, `TestAnAcceptedLossEndsWhenTheOrderIsDrafted`
and `TestAVoidOrderReachesNoDraftAndNoBackup`. Elsewhere: `TestAnAbandonedOrderInTheTrustFileErasesNothing`, `TestASwitchFollowsNoOrderThatLosesWhatItSawSaved` and
`TestNoReaderIsLedOffByAnAbandonedOrder`. Each fails with its rule taken out. The tester's script on real controllers now keeps the policy.
