# The services' routes come from a contraction hierarchy

## The problem

In the national storm with 200,000 services, route searches were over half of the rounds' CPU. [The bounds](route-bounds.md) hold for many versions at once, so every cut weakens them,
and on rings a cut near either end sends a search to the landmarks. Nearly half of that time was second searches, round unsteady links.

## What was chosen

Rounds ask about one version at a time, so they can have exact distances. `route.Hierarchy` is a customizable contraction hierarchy, in the order of least degree. It gives the same
route as a search, by the same walk from the source. A deriver has two: over the usable links, and over those that are not unsteady. Readers still searched then; [reads-off-the-hierarchy](reads-off-the-hierarchy.md) supersedes that, and the last item below.

`go test ./internal/state/route -run XX -bench Hierarchy -benchtime 1x`, single runs on a busy machine. A version has 300 changes.

| Shape | Triangles; widest clique | A route, µs: search; hierarchy | Following a version, ms: search; hierarchy |
|---|--:|--:|--:|
| `national` | 260,000; 30 | 110; 21 | 10; 0.3 |
| `leaf-spine` | not counted | 248; 25 | 0.3; 3.9 |
| `lattice` | not counted | 137; 144 | 4.3; 4.8 |
| `meridian`, forced | 72 million; 269 | 20; 1,003 | 0.7; 76 |
| `mesh`, forced | 154 million; 541 | 119; 1,904 | 0.8; 185 |

So it cannot replace the searches. A graph that needs over 24 triangles for each arc is given up, and the two middle rows were timed with a limit of 64. The national one is contracted in 0.2 s.

## Tried, and not tried

- **I expected it to serve the reference network too.** Its regions are dense meshes, and the earlier estimate on paper was right for those.
- Numbering the ranks by subtree, with the waypoints' ancestors together at the end, took a route from 31 to 21 µs.
- A route under a policy sweeps all the waypoints' ancestors twice. A second weight on each shortcut, for the best way through a waypoint, would spare that. It was not built, since it does not carry over to several roles.
- A weight that counts unsteady links would need one hierarchy, not two. But a searched network would then have had other paths.
- Rivals, constraints and shut gates avoid other links for each service, so they are still searched.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Rings, spurs and stars

A network that is mostly rings, spurs, stars or leaf-spine sites is contracted into a *customizable contraction hierarchy*. Each version that is asked about gets exact distances for it,
at a price that follows the links that have changed, and so does each question that avoids something. Cuts, dead switches and silent sites therefore do not slow it.
At 120,000 switches it is ready 0.1 s after the graph has been laid out.
