# audit-label-at-unnamed-port

**Found by** the second tester of the clients and connectors (a model), by reading the fix of audit-skips-other-frames, and then on real bridges.

**How it showed.** An edge switch sent label 100 straight east from any port, and none of its flows named its host's port. All 20 packets missed the firewall, and `audit` was clean
with nothing unfollowed. With one more flow, which delivered to that host, it reported the bypass.

**Cause.** `Judge.entrance` takes a packet with a plain label to be new only at a named port. IP and other frames are also new at any port of an edge switch.

**Fix.** The special case is gone: a plain label is new wherever any other packet is. An edge switch that passes on labels from any port is now a bypass if they miss
the firewall from there on, which is true, as its hosts can send them.

**Test.** `TestAuditTakesALabelAtAnEdgeSwitchAsNew` in internal/state/trace.
