# full-view-drops-service

**Open. Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** 80,000 of the operator's flows, with long actions, filled a switch's 32 MiB in the view. The bridge had room. A service through it worked until its link was down for 5 s, and had not returned 30 s after the link did.

**Cause.** The view [passes over](past-switch-limit.md) any further flow of a full switch, and Cairn's rules and gates are flows like the rest. A round waits for the report of a rule or gate that the view never takes.

**What would fix it.** Room of their own for Cairn's flows, whose number the rounds bound already. That changes how a report is applied, so it needs a new [version of the rules](../rules-version.md).

**Test.** `TestAServiceCrossesASwitchWhoseOwnFlowsFillTheView` in internal/controller/forwarding.
