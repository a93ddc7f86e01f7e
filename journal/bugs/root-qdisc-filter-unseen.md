# `audit` passes a router whose root qdisc sends packets round the firewall

**Found by** a tester (a model) of the routers' new doubt about tc, at 77c65aec.

**How it showed.** A router's port has `htb` for its root qdisc, with a filter whose action is `mirred`. 20 of 20 packets arrived, and the firewall forwarded none. `trace` said "delivered" by `w fw e`, and `audit` exited with 0. That was so in 2 of 2 runs.

**Control.** With the same filter under `clsact`, `trace` has a way that cannot be followed, and `audit` exits with 3, in one run.

**The promise that it breaks.** An exit status of 0 means sound (P135). The changelog says that `audit` exits with 3 where packets meet a router's tc. The limits in `linux-routers.md` name `ingress` and `clsact` as doubted, and do not list other qdiscs as unseen.

**Class.** wrong. It is a relative of `source-checks-unseen`. The case belongs in `routers`.

**Cause.** `kernel.classified` looks only for a qdisc whose parent is the ingress. Any classful qdisc takes the same filters and actions.

**Fix.** Every qdisc is doubted unless its kind only queues. The classless kinds that take filters, such as `fq_codel`, which is many systems' default, are doubted once they have one. The kernel at hand has none of those, so that part was run only with `htb` put in their list.
An event of tc now starts a survey: without that, the case's trace once came before the next.

**Cost.** A port that is only shaped by `htb` is unfollowed too. Its classes can have filters of their own, and those are not read.

**Tests.** `TestAHookCountsForEveryInterfaceWhosePacketsMeetIt` in agent/linux, and the case of this name.
