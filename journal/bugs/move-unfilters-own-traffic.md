# move-unfilters-own-traffic

**Found by** a tester (a model), in an upgrade by the manual, before any release.

**How it showed.** Table 250 dropped one source address, whose packets the operator's own flows would have forwarded. None of its pings was answered for 112 s. From the move of that switch, all were.
The dry run had said that the ingress filter would drop all packets.

**Cause.** The old agent sent every unlabelled IP packet through table 250. The move deletes that flow, and `cairn-ingress` sees only what enters a service.

**Fix.** The move is refused without `--force` if table 0 forwards anything, and table 250 has a flow that does more than pass packets from a port that stays in the bridge. The dry run says so.
It also names the tenants' ports that the operator's flows lose. The old manual had suggested answering ARP there.

**Not chosen.** Flows that keep table 250 in the way need a `resubmit`, which `audit` cannot follow, and would be gone after a reboot. To drop all IP in the bridge could cut off the operator's own session.

**Test.** `TestAMoveDoesNotLiftTheFilterOfTheOperatorsTrafficUnasked`, and `TestADryRunChangesNothingAndSaysWhatTheMoveThenDoes` for which flows count.
