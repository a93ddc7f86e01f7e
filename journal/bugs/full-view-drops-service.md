# full-view-drops-service

**Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** 80,000 of the operator's flows, with long actions, filled a switch's 32 MiB in the view. The bridge had room. A service through it worked until its link was down for 5 s, and had not returned 30 s after the link did.

**Cause.** The view [passes over](past-switch-limit.md) any further flow of a full switch, and Cairn's rules and gates are flows like the rest. A round waits for the report of a rule or gate that the view never takes.

**Fix.** Under the second [version of the rules](../rules-version.md), flows with Cairn's cookies have 16 MiB more, which the operator's cannot take. That is about 200,000 rules.

**Cost.** A stolen key can fill 48 MiB and not 32.

**Test.** `TestAServiceCrossesASwitchWhoseOwnFlowsFillTheView` in internal/controller/forwarding.
