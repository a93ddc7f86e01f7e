# Each port counts its falls, and paths keep off it for a time

**The problem.** A link that was up for 3 s and down for 1 had the path at [8 of its 8 falls](bugs/flapping-link-takes-path-back.md). Rules are a function of one version, so any memory of a link's past must be in the view.
Two demands pull apart: a bad link should be left alone for long, and every service must be on its route 30 s after a storm that cuts tens of thousands of links, many more than once.

**Options.** I built only the last. The others lost on paper.

| Option | Why not |
|---|---|
| The agent delays its "up" | It changes the link's state and the answer of `route`, and takes the link from services that have no other way. |
| A wait after every return | It needs no record, but a wait that is short enough for a single cut never stops a slower flap. |
| A penalty with a half-life, as in BGP | A burst of flaps at 20 Hz earns at once a hold of minutes, unless it is capped so low that slow flaps escape. |
| A hold in proportion to how long the trouble has lasted | Two cuts 50 s apart, which are common in a storm, would hold a link far past 30 s. |
| **A count of falls: none for the first, 12 s for the next five, and then doubling** | Chosen. [docs/reference/view.md](../docs/reference/view.md#unsteady-links) has the rule. |

The hold runs from the link's return. From its fall, a link that is down for 20 s and up for 3 would never be held.
The view keeps a derived list of holds in order of their ends, so finding those that ended between two versions is one range scan. A hold is not struck off when it ends, because block time can go back. A port that has not fallen lately has the record that it had before.

**Measured on real bridges,** once each, with a sound way beside the link:

| The link | Before | Now |
|---|---|---|
| Up for 3 s and down for 1, eight times | the path at 8 falls | at 2 |
| Drops 40% of its packets one way, for 58 s | the path most of the time | at none of 58 looks, a second apart; 43 of 12,000 packets lost |

**What it misses.** A link that falls less than once a minute is never unsteady. Nor was one that loses a few percent, until [agents counted the gaps](bugs/lossy-link-keeps-paths.md).
An agent that dies twice in a minute makes its links unsteady, though they went on forwarding. A link that a storm cuts eight times holds its services off their routes for 48 s, and the drill then counts them as `off_route`.
