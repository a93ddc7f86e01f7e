# An archive calls a service protected at a version where it had no bypass

**Found by** a model tester of the fixes, at 0effc1ae, by asking for every version's status in two orders. The case is in `admitted`.

**How it showed.** `service status --mirror --version 19` said that no service was protected. After a question about version 129, the same command said that one was, though its switches had no bypass at 19.
It showed in 3 of 3 runs. 2 of 2 controls, with a question about version 1 in between, passed. In random order, 5 of 842 versions got a second, different answer.

**Promise.** "Every answer names one certified version, and is right for that version."

**Class.** wrong.

**Cause.** Since 24c9e65a, versions that an archive has rebuilt share the index `census.Past`. Two of them can have equal plans that were loaded apart, so `SameWiring`, which compares pointers, is false.
`Planner.Advance` then forgets its verdicts and which links carry services. But `recatalogue` (package forwarding) calls `replan` and `rewire` only if the plan's hash differs. So no wire is doubted, and each keeps its old `lacks`.
A build that compared the index with a new one showed `carries:false` and the old `lacks` on each such wire. By the code, controllers are safe, since catching up keeps an equal plan.

**Fix.** The index takes in a plan whenever the planner of bypasses does.

**Test.** `TestAStatusDoesNotDependOnTheVersionAskedBefore` in internal/controller/forwarding, and `lab/cases/admitted/status-depends-on-last-question`.
