# role-change-drops-all-paths

**Found by** the model testers who drew up the list of bugs.

**How it showed.** A spare NAT that no path crossed lost its role. Every path under `firewall;nat` was removed and laid again.

**Cause.** Under several roles, labels are [shifted by a digest](../several-roles.md) of all the switches that have them. A new digest voided every label.

**Fix.** The digest is needed only for rules whose path is out of sight. A path keeps its old shift if the view shows it whole, and every filter under that shift has its role. It is then laid again, new path first. That also replaces the eight extra digests that enrolment needed.

**Test.** `TestARoleChangeOffThePathLosesNoPacket` in internal/controller/forwarding, and the case of this name.
