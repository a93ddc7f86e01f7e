# mixed-port-loses-fourth-ct

**Found by** a model, as a tester who wrote none of the code. It came with the [check of a tag's type](802.1ad-tag-enters-vlan.md), and 17bc9f12 does not have it.

**How it showed.** An upgrade of the agent stopped an IP service in a VLAN, at a port that also had an untagged service. Its filters had the four `ct` actions with `table` that the manual allows. The status counted it as carrying. With three, it carried. Adding the untagged service has the same effect, so one tenant can stop another.

**Cause.** On such a port a tagged frame is read anew behind the spare tag, again once that is off, and a third time for its hash. With the filters' four that makes seven passes, and `ovs-vswitchd` allows six.

**Fix.** The second reading is left to the hash, unless the frame has had its hash already. The author had taken that reading and the hash for one pass.

**Test.** The case `traffic/mixed-port-loses-fourth-ct`. `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial.

**Cost.** One more flow for each such port.
