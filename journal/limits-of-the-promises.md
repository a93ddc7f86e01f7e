# Where the docs promise less than the requirements

A reader of the promises (a model) listed 24 places where the manual qualified the requirements. This says of each whether it is gone, was tried, or cannot go. Those of storage and recovery
are in [stated-limits.md](stated-limits.md): an unnoticed rollback, stolen operators' keys, three lost memories, going back from an upgrade, costs under a checksum, and the loss of the largest site.
A reason given here is an argument, unless it names a test or a measurement. A second reader (a model) held the rows on faults, evidence and latency against the code. Two were false, and each led to a fix: that all refused entries were recorded, and that the promise had room for a slow leader.

## Faults and evidence

| Limit | State |
|---|---|
| A restarted, wiped, new or pardoned controller is a fault until it votes. | It cannot go. A controller that lacks the view cannot check evidence, and so it catches up first. Only the time can shrink: see [restart.md](restart.md), [catch-up.md](catch-up.md) and [stall-after-pardon](bugs/stall-after-pardon.md). |
| Attribution is not always conviction. | Narrowed, by [forgery-not-attributed](bugs/forgery-not-attributed.md), [decoy-escapes-conviction](bugs/decoy-escapes-conviction.md) and [stamp-escapes-conviction](bugs/stamp-escapes-conviction.md). A conviction needs the liar's signature, which it can withhold. The receiver still knows whose lane it was, and records that. Four kinds of entry [escaped the record](bugs/forgery-not-attributed.md#second-reading), and no longer do. |
| Either end alone takes a link down; plan changes, drains and absence have no switch's signature. | It must stay. A cut fibre may leave one end unable to report, so two signatures would keep dead links in routes. A plan is the operators' word, with their signatures. Absence is the lack of a signature. |
| Mirrors and clients take a certified view on trust. | Three honest voters have checked every report in it. A reader that checked again would need every report, and would learn nothing within two faults. |
| A stolen switch key lies about that switch, or silences it. | It cannot go: the key is the only evidence that the requirements give. See [stolen-key-silences-switch](bugs/stolen-key-silences-switch.md). Labels are not signed, because an OpenFlow switch cannot check a signature on a packet. |
| Saved does not mean in effect. | A later report of the same port must win. Flows [past a limit](bugs/past-switch-limit.md) are no longer called certified. What an agent has not had saved, it reads from its switch again after a restart. |

## Latency

| Limit | State |
|---|---|
| The 500 ms is a p99 over a run, and single reports have waited longer. | That is the promise's own measure. The waits of 5 s had [a cause](bugs/only-silent-homes.md), which is fixed. For the bound on the unluckiest report, see [worst-delay-over-promise](bugs/worst-delay-over-promise.md). |
| It needs short round trips, spare CPU and AVX2. | No time can be promised without some network and some CPU. Longer round trips take a larger promise, which [now works throughout](bugs/long-latency-no-linearizable.md). For processors without AVX-512 see [signatures-without-avx512.md](signatures-without-avx512.md). Without AVX2 the answers are as right, and the latency has not been measured. |
| Nothing is promised in a surge, and a large plan change takes longer. | A surge begins at twice the promised rate, and liars cannot cause one. A change of a MiB is as much work as thousands of reports. |
| It does not hold while switches cannot reach a quorum, or just afterwards. | The first cannot go. For the second, see [backlog-after-outage](bugs/backlog-after-outage.md) and [dial-caught-by-power-cut](bugs/dial-caught-by-power-cut.md). A robbed switch [now counts](bugs/drill-ignores-promise-4.md) in a drill's verdict. |
| It failed at ten times the network, and may with more than seven controllers. | Both are outside the requirements. The [likely cause](bugs/call-waits-on-starting-home.md) of the first was fixed, and it [still fails](bugs/promise-4-missed.md). |

## Refusals and reads

| Limit | State |
|---|---|
| A write's outcome may be unknown, and refusal starts up to 500 ms late. | Neither can go. A quorum can be lost between the last vote and the receipt, and silence takes time to tell from delay. What could be mended was the harm: an unknown outcome [is no longer drafted again](bugs/drain-applied-twice.md). See also [bridged-split-looks-fresh](bugs/bridged-split-looks-fresh.md). |
| With few controllers in reach, a read was an error. | [Gone](bugs/known-route-error-below-three.md) for routes. A linearizable read still fails without a quorum, and so does a client that reaches only controllers behind what it has already given: an answer would break the guarantee that was asked for. See also [reads-fail-in-overload](bugs/reads-fail-in-overload.md). |
| A stale answer is the best in reach, and a fresh one may be about 500 ms old. | It is now [really the best in reach](bugs/stale-not-the-best.md), with its true age. What is out of reach cannot be known. A reader that wants no age at all reads linearizably. A switch needs no tag, as it keeps its rules in either case. `cairnctl` exits with 0 because the promise is that a stale read succeeds. |
| A plain call, `--from` or `--mirror` gives one server's word. | The caller has chosen one server, and the default asks three. A proof that a route is the shortest would need the whole view, which is what a local copy holds. |
| A cut link between two silent switches stays in routes for a time. | [Shortened](bugs/cut-between-silent-switches.md) to 105 s, and longer after an outage. Nobody who can see the cut is heard, so only a timeout can act, and a short one would take live switches out of routes whenever the management network stumbles. |
| A lying leader can move a drain's end by seconds. | Voters' clocks differ, so they must accept a range of times. See [block-time.md](block-time.md). |
| Two clients may read versions 500 ms apart, and a mended path may differ from the route until its review. | Each answer names its version, and is the same everywhere at that version. Moving every working path at every version would drop packets for no gain; see [service-paths.md](service-paths.md). |

## The design that the requirements suggest

| Limit | State |
|---|---|
| Votes go from all to all, and a certificate is five signatures. | Tried: [certificates.md](certificates.md) has BLS aggregates, which took nearly twice as long and twice the CPU. Every controller checks every report because the requirements demand it. |
| Batches of different lanes that were not yet locked may be interleaved anew by the next leader. | They had no order that anyone could have seen, and each switch's reports keep theirs. To fix an order is to lock it. |
| A slow leader is replaced and never convicted, and one just within its deadline keeps its term. | Slowness cannot be proved to a third party, and a conviction without proof would let two liars and one delay convict an honest controller. A leader within its deadline adds 100 ms at most. The promise had no room for that beside a lying home, until [the switch's wait was mended](bugs/worst-delay-over-promise.md). |
