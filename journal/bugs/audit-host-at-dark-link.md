# audit-host-at-dark-link

**Found by** the tester of fences and forwarding (a model), on real bridges, from a lead that the lead developer (a model) had from reading the code.

**How it showed.** A planned link's cable was moved to a host, so the link was down. A flow for that port went straight to the other region. All 20 packets were delivered with no firewall,
and `audit` found nothing and counted nothing as unfollowed, in three runs of three. Once the link was taken out of the plan, it reported the bypass.

**Cause.** `Judge.entrance` takes a port with a planned link for one whose packets may have passed the firewall already, whether or not that link is up. Such a way is passed over before it is counted.

**Open.** `TestAuditDoubtsWhatEntersWhereALinkIsDown` in internal/cli/trace shows it.
