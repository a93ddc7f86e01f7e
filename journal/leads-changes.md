# Changes of the plan, recoveries and archives

A model tester wrote this, at f750c924.

## What held

Each ran once on the real programs.

- An upgrade from 13b75d06 with 300 tenants, tombstones, a displaced service, half a pair, a shared circuit and a revoked application. Services with no port met the old claims, IPv6 too. Pairs were kept whole. All could be removed, and the traffic taken again. A wiped controller and a killed one rejoined, and the archive followed.
- The released `cairnctl` read, wrote and changed the plan on that cluster.
- A new key for a transit switch in a recovered cluster lost no packet in 50 s. `restored` ended with the new agent's survey.
- `recover draft --mirror` with one survivor, which was an epoch behind. The order kept the policy, the cluster ran, and `history` had no gap. From a backup alone the draft also kept the mirror's version; that order was not applied.

## Tests that were changed

| Test | As strict as before? |
|---|---|
| plan: `numbers_test`, `traffic_test`; lab/check: `refused_test` | Yes. They only add a reader's signature. |
| plan: `undated_test` | Stricter: it names the error, and checks that a reader can commit. |
| `bootstrap.Cluster.Sign`, a helper | It now hands in each change until the year 9999. So no test that uses it meets a missing or lapsed submission by chance. |
| change: `guard_test` | The assertions are the same. But the test of services compares `CheckDrain` with `EffectOf`, and both now call `stopped`. So it no longer compares two independent answers, and checks only the short cut `assures`. |
| operate: `names_test` | The old promise, that a region with no policy passes with no row, was given up on purpose, and the manual says so. It refuses more. |
| operate: `operate_test`, `overruled_test` | Yes. |
| client: `known_test`; importer: `known_test`; mirror: `console_known_test` | Yes. Each asks for the result that was marked right. |
| reporter: `rekeyed_test` | Yes, but its comment that forwarding asks `View.Restored` holds only after a recovery. See new-key-leaves-flows-trusted. |
| repair: `repair_test` | Stricter. |
| rescue: `convicted_test`, deleted | Weaker, as its journal entry admits. The conviction is kept only with `--mirror`. For the default mirror the new test calls `describeForgone` itself, so it would pass if the draft never did. |
| mirror: `epoch_test`; archive: `stalled_test`, `FuzzLog` | Stricter. `epoch_test` now waits for the gaps to close before it reads. |
| `FuzzRead`, `FuzzImport` | The same for today's fields. They now list what is compared, so a new field would be left out. |
| lab/check's model | It follows the third rules, and no check was taken away. |
| lab/cases in plan, admitted, use, members and ops | None was changed or deleted. |

## Leads, read in the code and not run

- A draft has the default mirror's view in hand, and names only its convictions and services. In two runs it did not name a lost policy. Nor would it revoke a key that another desk's lost change removed.
- After a loss, a survivor's interim version may be older than the one that a named mirror gave. It may list a reader that was removed in between, until the first block.
- In a recovered cluster, a switch with a new key and no agent has all its rules ignored. A path that ends there may no longer be repaired.
- A dead switch with a new key is `restored`, so `caughtUp` waits for it, and spare bypass rules in its rings are never swept.
- The guard of drains takes a `restored` switch for deaf in every cluster, and forwarding only in a recovered one.
- A dry run with no objection keeps no file, so the next `--force` overrules whatever has arisen since. The manual says so.
- A service whose avoided link has gone starts again, unasked, once any other link is wired to that port.
- The status of a service with a name that dangles does not say which.
- Not run: an archive's crossing from a rival (ab55a6dd), with a crash in `SetAside`; the second order on the same seals (8a009cdd), with two disjoint sets of signers; drafts from damaged archives (bd340732); drains with clocks that go back; the bounds on tombstones.
