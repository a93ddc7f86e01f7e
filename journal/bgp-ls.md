# BGP-LS without a table of routes

## The problem

Path computers learn a topology by BGP-LS, and the view left only by Cairn's own API. The goals were a withdrawal within 50 ms of its version at p99 in the reference storm,
bounded memory for a slow peer, and at most 200 MiB for the reference network's 372,000 routes.

## Options

| Way | Figures | Judgement |
|---|---|---|
| gobgp's whole server, in a throw-away prototype | 8 to 15 s to load, 1.5 to 1.7 GiB, about 25 more modules | Too large. |
| A queue of encoded messages for each peer, fed by the mirror's differences | Not built. One whole topology is about 55 MB. | It grows with a slow peer's delay, and a withdrawal waits behind it: 84 s for ExaBGP in that prototype. |
| **One metric a link for each peer, compared with the view's table of costs; gobgp only encodes** | 2.3 MiB a peer, 1.7 to 2.0 s for the whole topology, withdrawals at p99 17.2, 17.8 and 18.3 ms | Chosen. |

The view already has an immutable table of costs with a cheap difference, so the speaker needs no feed, and a leap or a recovery is just a larger difference. A change of the wiring renumbers the links, and costs one pass over them.

Those figures are from the package's benchmark, which publishes a version for each 50 ms of the storm and waits for the peer before the next. They include the peer's decoding, and not the mirror's other work.
For memory, two real mirrors also followed one `cairn-lab up` of the reference storm, and one of them had a peer. In ten samples over a minute its resident size was from 11 MiB below the other's to 11 MiB above, at 264 to 482 MiB.

## Other choices

- **A stale mirror ends the session.** Graceful restart would have the peer keep the routes. But a peer with two mirrors would then keep a link that the fresh one has withdrawn. The wait of 5 s keeps a change of leader from costing a whole new topology.
- **It only dials.** That needs no privileged port, no list of callers and no rule for collisions.
- **Identifiers come from names.** A port's place among its switch's ports would change with the plan, and ids handed out in turn would differ between mirrors. Two ducts with one CRC look like a shared risk, which is the safe error.
- **A hold time of 0 is refused,** since that peer would keep a dead mirror's topology for ever.

## Wrong guesses

- The first benchmark expected updates only for the links that the storm had touched, and ended with a peer that differed from the view. It now counts the differences of the table of costs, and ends level.
- Debian's Prometheus keeps its data under `/var/lib`, not in its working folder. Runs of `lab/carrier` side by side crashed each other's server with SIGBUS, in 4 of 38. With a folder of its own, 32 of 32 passed.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Slow peers

No messages queue for a slow peer. It gets each link as that is when its turn comes, and withdrawals go first. A peer that takes nothing for 30 s is dropped, and called again.
`cairn_mirror_bgp_established{peer}` shows the session, and `cairn_mirror_bgp_backlog{peer}` the switches and links that wait.

| On the reference network, of 372,000 routes | In three runs |
|---|---|
| The whole topology, to a fast peer | 1.7 to 2.0 s |
| From a version at the mirror until the peer has read a withdrawal, in the reference storm | p99 17 to 18 ms, worst 22 ms |
| Memory held for each peer, however slow | 2.3 MiB |

These are from `go test -run - -bench . -benchtime 1x ./internal/mirror/bgpls`, on 14 cores of a Xeon virtual machine.
`.ci/run carrier` checks the messages against ExaBGP and tshark. No other peer has been tried.
