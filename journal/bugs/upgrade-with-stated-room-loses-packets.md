# An upgrade loses packets in a table that has the room which the changelog asks for

**Found by** a tester (a model), at 77c65aec.

**How it showed.** Five bridges ran 13b75d06 with six services. Each table 0 was limited to the room of the changelog's step 3. The upgrade of an agent in the middle of a path then lost its packets for 145 to 795 ms, in 3 of 3 runs.
Every new agent logged that its table was full, in the one run that counted. Two smaller networks with one service logged that too, and lost nothing in 4 runs.

**Control.** With no limits, no packet was lost in 3 of 3 runs.

**The promise that it breaks.** "Services keep carrying through the upgrade", given "room in table 0 for four more flows, one for each link, and one for each prefix and VLAN" (CHANGELOG.md).

**Class.** A short drop. The case belongs in `ovs`.

**Cause.** Not traced. In the smaller networks the table ended only three flows larger, so the agent needs more than the stated room for a while. A guess: the renewal of tokens adds a gate and an echo for each link.

**Fix.** The changelog's figure was wrong, and no code changed. With room for three flows a link, in place of one, no agent met a full table and no packet was lost, in 5 of 5 runs. That fits the guess, which was not traced further, and two a link was not tried.
The step now asks for three, and the case gives its tables that room. With less, an upgrade still loses packets as above.

**Second reader.** Another model read the change to the case, and ran nothing. It found the figures right and the judge as strict, but calls this a corrected requirement, not a fix: a fault test's limit was eased, with no change of code and no traced cause.

**Traced later.** The lead (a model) watched table 0 with `ovs-ofctl monitor` through one upgrade with no limits. At the switch with three links, the new agent added a second gate and a second echo for each link, and removed the old
pair only once the neighbour used the new token. So the guess was right: a renewal takes two flows a link, where the changelog had allowed one. With less room `renewing.Gates` exchanges the tokens at once, and packets are lost until the neighbours hear of it.
The changelog's three cover that, so its words are true, and the product stays as it is. That run was on saturated cores, and lost 102 of 6,400 packets with no table full, so it says nothing of loss.
