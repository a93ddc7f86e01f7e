# On a LAN with other agents, a wide link is called narrow

**Found by** a tester (a model).

**How it showed.** A planned link crosses a LAN, and two more bridges get ports there. The link's ends log that it is too narrow, and shut its gate. The tester saw up to a quarter of the packets lost. My one run without the fix had six alarms, and lost none. **Class:** drop.

**Cause.** Each frame bears the number of its sender's last probe, and the driver took a change of that number for a lost probe, whoever had sent the frame.

**Fix.** That of [third-agent-ends-echoes](third-agent-ends-echoes.md).

**Test.** `lab/cases/ovs/third-agent-shuts-gate` was right 5 times of 5.
