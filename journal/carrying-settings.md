# What an adoption may carry over

**The problem.** Testers found eleven ways in which `port adopt` or `move` lost a setting or a guard. One cause lay under most: the command moved rows that it had not read. It knew two columns of the table Port.

**The rule now.** `layout.fates` lists every column of Port and Interface as kept, twinned, or a protocol. A column that is set and not listed is refused, so a later Open vSwitch fails shut. `layout.vet` adds what refers to a port from outside its rows. The dry run shares both. [The reference](../docs/reference/bridges.md#a-ports-settings) has the table.

Going through the schema found five losses that no tester had met: a mirror that names the port, a spanning tree that a twin may not pass, `no-flood` and `no-receive`, a tunnel that takes its far end from a flow, and the bridge's datapath ID, which follows its lowest port's address.

## Choices

| Setting | Options | Chosen, and why |
|---|---|---|
| A group that watches the port | Refuse it; or have the twin follow the port | Follow. A refusal leaves such an operator no way to move, and does nothing for a group that is written later. A patch port cannot be set down, and deleting the twin would lose its settings and flows' numbers for a while. A BFD session that nobody answers clears `LIVE` and nothing else. It needs the agent: with none, the twin stays as it was. |
| LLDP, LACP, CFM on a tenant's port | Clear them; or refuse | Refuse. Clearing LACP would take the customer's side down unasked. |
| The operator's BFD on a link | Replace it, as before; or refuse | Refuse. Cairn's session is there only while the gate is open, and the twin does not follow it. |
| An internal port | Refuse all; or only those in use | Those in use. The manual tells operators to add a special port to their bridge first, and an unused device loses nothing. |
| A mirror | Point it at the twin; or refuse | Refuse. It would go on working, and miss all services. |
| A port that is shut | Refuse | An adoption itself shuts a port before it moves it. It now marks the row first, so that one which was killed can be run again. |

Nothing is judged again once a port is adopted, and existing twins get no VLANs unasked. So an upgrade stops nothing here.
