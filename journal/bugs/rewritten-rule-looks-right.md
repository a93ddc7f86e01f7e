# rewritten-rule-looks-right

**Found by** a reviewer of the code (a model), by reading.

**How it showed.** It was never seen on a bridge. A last rule that something rewrote to pop its label to the wrong Ethernet type still looked right in the view.

**Cause.** The driver's description left the type out. It also did not show whether a rule cleared its in-port.

**Fix.** In a flow with a service's cookie, an action that is not exactly the agent's own is text. The controllers then replace the rule.

**Test.** `TestARuleThatWasRewrittenIsNotTakenForOne` in agent/ovs, which fails without that check.

**Cost.** None.
