# unread-firewall-keeps-path

**Found by** the developer of forwarding (a model), by asking where else the cause of [recovery-hides-false-firewall](recovery-hides-false-firewall.md) holds. It was shown in the deriver's test world only.

**How it showed.** With no recovery, a switch lost the firewall's role and packets went on through it, although the path's last switch listened. That took a first switch that did not listen, and one of these:

- The first switch had turned into the path without reporting it, and the former firewall was silent too.
- The former firewall was revoked in the same change, so its rules were not read. On real bridges the fence stopped this case: none of 20 packets arrived, also before the fix.

**Cause.** Of such a path's rules only the former firewall's was wrong by itself. The others were spare, and waited for the sweep.

**Fix.** Labels [name their firewall](../naming-the-waypoint.md), so every rule of the path is wrong by itself, and goes at once.

**Test.** `TestASilentFormerFirewallIsLeftByATurnThatWasNeverReported` and `TestARevokedFormerFirewallIsLeftAtOnce` in internal/controller/forwarding. Both fail on the code before.

**What is left.** With over 16,383 switches, a former firewall may share its name with a present one. Such rules then wait for the sweep, as before.

**Tried since** by the tester of labels (a model): firewalls lost their role at random during recoveries on real bridges, and in a plan of 16,386 switches beside their namesakes. No packet missed its firewall.

**Fixed since.** [No two switches share a name](../waypoint-names.md). `TestAFormerFirewallHidesBehindNoNamesake` now has this case, and fails at 4f6cd8d.
