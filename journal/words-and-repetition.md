# One meaning for a word, and one place for an idea

## The problem

A review found that gate, door, hold, seal and mark had three meanings each, that a dozen ideas were written more than once, that protocol lived in `internal/cli`,
and that a program which asks for routes depended on a replica's packages. The product had grown from 75,000 lines of Go to 101,100, not counting the lab, tests and generated code. The aim had been 80,000.

**The aim is missed, and tidying could not have met it.** I expected a few thousand lines of copies and dead code. Four searches found a few hundred:

| Search | Found |
|---|---|
| `deadcode` from the programs; with tests too | 23 functions, four of them public API; 2 |
| Declarations and fields that the product never reads, by type checker | 3 more methods, and 2 fields. The other hits were map keys, JSON, public API and what tests look through. |
| Runs of five equal lines | 3 pairs |
| Functions of seven lines or more that share half their token sequences | Commands' scaffolding, and the choice between two SIMD kernels |

The lines are features: forwarding with its bypasses has 5,600, the commands 10,500, and the drivers with OpenFlow 6,800. No file has over 420 lines.

## Moved

- The tracer is `state/trace`. It verifies the data plane, and forwarding's tests had to import the command line for it.
- `rescue.Desk`, `rescue.Evidence` and `rescue/signlog` have whom a recovery asks, what counts as a rival's evidence, and when a withdrawal is safe. The command keeps its files, flags and words.
- `change.Commit`, `Draft.Base` and `install.ReadOperators` went to the drills, their only user.

## What a client links

The review would put `Client.Copy` in a package of its own. That breaks a released method, and the symbols of `examples/router` show that it gains nothing: the linker had already dropped all of `follow`, `catchup` and `durable`.
So only one import was cut, from `routers` to `versions`, and `internal/layout` now checks that nothing but `client/copy.go` leads to a replica's packages. They are still compiled.
The router does link the route search, the Merkle map, the view and the arena, 195 kB of code in 18 MB. It finds routes by itself when too few controllers are in reach to sign them.

## Words

| Word | Now means | Its other meanings became |
|---|---|---|
| gate | an opening in the fence, as the output and the driver's API say | `decision.ReplayGuard` |
| door | nothing | a service's entrance; the API's limiter |
| hold | keeping a version, as `Client.Hold` does. Keep-alives and BGP have a hold time. | a flapping link's hold-down; `retain` and `refs` in the Merkle map; `postpone`; `lockMetric`; a log's `extent` |
| seal | stopping a survivor, as `recover seal` does. A cipher seals too, as in Go's library. | a decision's certificate; hashing nodes; the log's trailer; package `opaque` |
| mark | the bits that a label puts in a frame's address | `plan.Revision`; flags and bits; `rootedVersion` |

The plain verbs stay. So do the released names `SealChecker`, `SealCache`, `DecisionSeal`, `pb.Mark` and `pb.PlanMark`, and the lab's own doors.
Not yet renamed: `cert.Mark`, which is a position; a batch's seal in `lanes`; `Drain.Holds`; `Surge.Hold`; the reporter's `flowMarks`; and a standby's `hold` in `delivery`.

## Written once

`wake.Signal` replaces ten copies of a send that never waits, `elapsed.Pause` twelve of a wait that a context ends, and `cputime.Used` four readings of the CPU's clock. A signed answer's version is read once.
The agent's and the gateway's queued writers had already become `transport.Outbox`.

## Left twice

| Pair | Why |
|---|---|
| Merging two plans' links, in `view` and `plan` | Tried in ab4cd665, and undone. `BenchmarkRewire` took 94, 81 and 91 ms against 72, 75 and 78, in alternate runs, and a block waits for it. |
| Heads and barriers in `client` and `follow` | They ask opposite questions. A client has no view, so it picks a version that liars cannot invent, from 2f+1 barriers. A follower has a certified version, and asks only whether f+1 call it new enough. |
| Loading a view, in `ownroutes.go` and `Copy` | One proves a single version without its flows, from one controller. The other needs the flows, to compute each root. Using it for both would link catch-up into every client. |
| `blocklog` and the archive's log | Two stored formats. The archive's frames span versions, and have an index that is read without the body. Only the call of a checksum is common, and even the polynomials differ. |
| The two route engines | Each is several times as fast as the other somewhere: [46 µs against 152 on rings, and 352 against 68 on a lattice](reads-off-the-hierarchy.md). |
| The API's turns and the client's slots | One rotates among readers and then draws lots, and the other turns to the newest. A shared core with an interface for the order would, by my count, save no line. |
| `transport.Insist` and the mesh's dialling | One repeats a TCP dial, and ends at the first result. The other repeats whole handshakes for ever, and slows down once a machine has answered. |

`WatchServices` still compares whole lists. A digest in the question would save the bytes, but three controllers would still judge every listed service at each poll. Saving that needs the version at which each status last changed,
which is no function of one view, so controllers could not sign it alike.

Some code that only tests or the lab call also stays, since it needs its package's insides or is the other half of a format: `netfile`'s reader of flows, `lanes.ParseIDs` and `BatchMessage`, `Editor.Superseded`, `arena.Rounded`,
the seeded clusters of `bootstrap`, and the two switches that poison freed memory. A search of the comments for earlier releases found only code for what they stored or left on bridges.
