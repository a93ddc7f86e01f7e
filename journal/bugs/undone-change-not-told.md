# undone-change-not-told

**Found by** a reviewer (a model), by reading, and shown on real controllers.

**How it showed.** A link was wired and unwired while two of a switch's homes were paused, and the switch lost the third between the two changes. Its gate stayed open on a link that had left the plan.

**Cause.** A home sent news only if its own two plans differed. It could not know what another had told the switch.

**Fix.** The switch sends a digest of its links and neighbours whenever that changes. A home compares it with its own plan whenever either changes, and proves any difference. A fencing switch that reconnects with the right digest is no longer sent its links again.

**The same kind elsewhere.** The list of convicted controllers had the fault too, for a conviction and its end, and is now in the same message. The epoch only rises. Crowded, hold and silent belong to one connection, and start afresh with it.
Rules are derived again in each round until the view shows them. Neighbours' keys were fetched only for a handshake, and are now in the digest.

**Tests.** `TestWhatOnlyAnotherHomeToldOfIsUndone` in internal/controller/gateway; `TestHomesAreToldWhatAnotherHasProved` in internal/switches/reporter.

**Cost.** One small message to each home for each boot and each change.

**With no sessions.** The first test is in internal/controller/delivery.
