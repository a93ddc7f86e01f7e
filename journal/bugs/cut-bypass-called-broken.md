# cut-bypass-called-broken

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** In a ring of three, two services crossed one link, and an idle link of their bypasses lost its carrier. The packets went on arriving. `audit` reported a "broken protection", "not taken by its in-port", and exited with 1.
It showed in 2 of 2 runs, and in two runs of random faults on five bridges. With a failure that kept the carrier, both bypasses were "not ready" in 1 control. So they were in 1 run of the case on the released programs, 13b75d06.

**Promise.** A bypass "that only meets a link that is down or a missing rule is *not ready*" (`docs/reference/audit.md`).

**Class.** wrong answer, after one ordinary cut. It is a regression, which the ports' traits brought.

**Cause.** An audit follows a packet over a link that is down, as doubtful. The far port is now `Dark`, so that way ends as `NotTaken`, which `Way.strays` in `internal/state/trace/protection.go` counts as a fault.

**Fix.** A way that has crossed a link which is down, and is then not taken, counts as cut. The audit's other checks already pass over such ways.

**Tests.** `TestABypassOverACutLinkIsOnlyNotReady`, and the case `ovs/cut-bypass-called-broken`.
