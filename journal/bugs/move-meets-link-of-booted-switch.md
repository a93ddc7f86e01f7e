# A working path is moved onto a dark link of a switch that has just booted

**Found by** a drill of the national network at 3,000 switches, in one of two runs.

**How it showed.** A region lost power, and its switches came back one by one. One said at 57.04 s that it forwards. From 57.17 s four working paths were turned through it, onto a dark link with no backup. The one that was followed was turned back 0.45 s later.

**Class.** lost packets.

**Cause.** The link's two ends had died together, so nobody reported it down. A switch that boots says that it forwards, with its live links, and leaves its dark ports to its survey, a round trip or more later.
A review in between finds a cheap route over the dark link. That was read in the code and played in the deriver's tests. The drill itself was not played again.

**Fix.** A review drops a move over a link whose statement is from an earlier boot of one end, in the first 3 s after that end said that it forwards. A repair may still take the link, as its path has nothing to lose.
So may a move that had begun earlier, or one off an overbooked link.

| Not chosen | Why |
|---|---|
| Grade such a link as shaky | Each restart of an agent would then move paths and backups off its links, and back. |
| Go by the dates of the statements alone | A real bridge may say that it forwards after its links are up, so sound links would be shunned. |
| State the dark ports in the boot's report | Exact, but it changes the boot's protocol, and adds a statement for each dark port of each boot. |

**Test.** `TestNoWorkingPathMovesOntoALinkThatABootedSwitchHasYetToReport` in internal/controller/paths.
