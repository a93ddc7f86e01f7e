# Leads

These were read in the code, and not shown.

- `mendLedger` plans against a copy of the table. A `replace-flows` of saved flows that commits just before its bundle would have good first rules overwritten by drops, until a quorum. It did not show in 12 restarts, with 2 and 1,001 services. Try a delay of 0 to 200 ms before the restore.
- After a neighbour's farewell, a stranger is ignored for up to 10 s. A circuit that is switched meanwhile keeps its link up for that long, though protocol.md says "at the other's handshake if that is sooner".
- While `ovs-vswitchd` is down, the agent reads the whole record every 50 ms. Try 10,000 services.
