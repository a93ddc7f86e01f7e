# A permit in another port's table lets a line hide packets

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An ingress filter sent each port to a table of its own. Red's dropped UDP to port 161, and passed the rest. Blue's passed `dl_type=0x8100`, as the manual advises for a customer with further tags.
Behind two priority tags, 20 of 20 of red's barred packets then arrived. Without blue's permit none did, but blue's own frames with two tags were dropped too, though its table passed all and named no type.

**Cause.** `ScreenedLine.flows` in `internal/switches/pipeline/lines.go` takes every flow that names no other port's address for one of the line's judges, whether or not the line can reach its table. `gates` opens for a type if any of them passes it, and shuts if any names one.
By reading, a permit for one VLAN in a later table opens the gates of the other VLANs in the same way. It is a hole in the fix of [tags-hide-packet-from-filter](tags-hide-packet-from-filter.md).

**Fix.** Following the tables on paper would still have missed a permit that is picked by a register or a VLAN. So the bridge decides: a wrapped frame stays marked as such, and only a flow in the permit's own table, with the permit's conditions, clears that.
The agent follows the tables only to leave out rules that the line cannot meet, which lets blue's frames pass. In doubt it counts a rule, and the frame is dropped.

**What stays.** A permit still counts for a frame that meets its conditions, if a rule above it takes that frame but not every other.

**Test.** The case `leaks/anothers-permit-opens-gate`, and `TestOnlyAPermitThatAFrameMeetsLetsItPassUnread` in agent/internal/bridge.

**Cost.** One flow for each such permit and line, where there was one for each type.
