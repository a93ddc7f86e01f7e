# audit-host-at-dark-link

**Found by** the tester of fences and forwarding (a model), on real bridges, from a lead that another model had from reading the code.

**How it showed.** A planned link's cable was moved to a host, so the link was down. A flow for that port went straight to the other region. All 20 packets were delivered with no firewall,
and `audit` found nothing and counted nothing as unfollowed, in three runs of three. Once the link was taken out of the plan, it reported the bypass.

**Cause.** `Judge.entrance` takes a port with a planned link for one whose packets may have passed the firewall already, whether or not that link is up. Such a way is passed over before it is counted.

**Fix.** Only a link that is up makes a port no entrance. A bypass from a port whose link is down is counted as unfollowed, as one across such a link already was:
the view does not say what is plugged in there.

`trace` had the opposite fault. It printed BYPASS for a packet that comes in from a link, and so may have passed its firewall. It now agrees with `audit`.

**Test.** `TestAuditDoubtsWhatEntersWhereALinkIsDown` and `TestATraceFromALinkIsNoBypass` in internal/state/trace.

**Cost.** A flow that takes packets from a firewall's link counts as unfollowed while that link is down. Flows that name no port are not tried from such a port.
