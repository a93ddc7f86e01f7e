# Signatures without AVX-512

## The problem

With three of seven controllers lacking AVX-512, the tour of all lies had a p99 of 958 ms, against 268 with it on all. With none having it, the storm was worse than at
`eb3a524` in both p99 and cores. Neither had been profiled. The guesses were that lanes had added signatures that are not needed, that batches were small, and that votes were checked one by one.

## What a controller signs and checks

One controller, four seconds of a storm on separate machines, with a counter in `keys`. It was a burst's neighbourhood, at 194 blocks a second.

| Each second | Calls | Signatures |
|---|---|---|
| Signing batches, and their seals | 228 + 228 | 456 |
| Signing votes | 387 | 387 |
| Signing answers | 80 | 80 |
| Checking cuts; seals | 194; 54 | 248 |
| Checking votes, four or five together | 365 | 1,503 |
| Checking switches': 1 or 2 together | 109 | 170 |
| 3 to 8 | 150 | 753 |
| 9 to 32 | 165 | 2,772 |
| more | 47 | 2,006 |

So two guesses were wrong. Votes already go together, only a quorum of them is checked, and nothing is checked twice. The one signature that could go is the seal, by
merging it with the batch's own. That would change what a proof of a lie holds, to save 0.7% of a core, and was not done.

The guess about small batches was right. The library takes 14 µs a signature among 512, but 22 to 24 among 8 to 48 and over 50 alone, and it gains nothing from
checking four votes together. Signatures took 0.27 of a core, of 1.20.

## Two designs

Both use the combs of [the IFMA verifier](signature-lanes.md): 96 additions and 31 doublings for a switch's signature. We timed the addition, which is most of the work.
The scalar one was a prototype, with four 64-bit words and MULX and ADX, and without the choosing and negating of entries that the other's time includes. It was never committed to main.

| ns for one addition in one signature, best of 20,000 | Zen 3 | Zen 5 |
|---|---|---|
| Scalar | 89 | 66 |
| AVX2: ten limbs, four lanes | 55 | 55 |
| IFMA: five limbs, eight lanes | | 12.5 |

AVX2 won, by less than the 6 µs against 16 that we had estimated. It also fits the driver as it is: ten limbs in four lanes take the same 320 bytes as five in eight, so only
the number of lanes became a variable. By the same counts the scalar design would be as fast for a lone switch's signature on Zen 3, and faster on Zen 5, since lanes
cannot share the 31 doublings. Such signatures are under 1% of a storm's, which does not pay for a third body of assembly.

The addition is 2,380 instructions, of which 763 multiply, and runs at over three a cycle. Fewer instructions are all that is left to gain. By counting, Karatsuba saves none, and
products in floating point about a fifth, with a much harder argument about rounding. Neither was built.

**One generator.** The formulas, the choice of entries, packing and the tracking of bounds are shared. The IFMA formulas carry after sums and not after products. That
turned out to need no more carries with ten limbs than the usual way does, so they were kept as they are. An element fills ten of sixteen registers, so the formulas say where a value is `park`ed
on the stack, which does nothing with 32 registers. After the split the IFMA assembly had the same instructions as before, and the AVX2 assembly passed every test at its first run.

**A trap.** Avo would use Y16 and up if it ran short of registers, and some forms, such as a shift of memory, exist only in AVX-512. Our machines would run those, and a user's would not. A test allows only
listed forms. `objdump` found no EVEX prefix in the AVX2 kernels, and they then ran on a real Zen 3.

## Cold caches

The first profile on separate machines had a surprise: making a signature took 35 µs, against 9 in a benchmark, and the library's took 28. A lone check took 45 against 9. The general addition, 3,900 unrolled
instructions that run twice for a signature, took 4 µs a call, over ten times its benchmark. A controller signs once a millisecond, and its host's other tenants empty the caches meanwhile.
Sweeping 48 MiB before each call reproduced this; 3 MiB did not.

The general addition and the signer's addition are now calls of the field's kernels, which are short and are needed anyway (5bc17c4). That also took 8,600 lines of assembly away.

| µs with AVX2, medians of two runs | Unrolled | From the field's kernels |
|---|---|---|
| Signing, cold | 53, 44 | 36, 29 |
| One controller's signature, cold | 61, 61 | 43, 44 |
| Signing in a loop, on a busy machine | 15.0, 16.5 | 16.9, 17.4 |

With IFMA the cold gain was within the noise, and signing in a loop lost 1 to 2 µs, of which aligned memory won back 0.5. In the next run on separate machines signing took 0.027 of a core with AVX2, where it had taken 0.033
and the library 0.026. So in a running controller our signing is no better than the library's. It stays because it is the code that IFMA uses, and wins in a loop, as in a burst of the simulated switches.

## The rest

| Change | Before | After |
|---|---|---|
| Signing inverts by a GCD in constant time, not by a power: AVX2, best, µs | 12.4 | 9.0 |
| The same with IFMA, busy | 9.9 | 9.4 |
| SHA-256 of two messages at once with the SHA extensions, Zen 3, ns: 80 bytes | 148 | 86 |
| 300 bytes | 276 | 134 |

Blinding the quick GCD was the other way to invert. The constant-time one keeps the simple argument, though it now rests on what the compiler makes of it, as the scalar arithmetic already did. In the compiled code its only branches
are loops of fixed length. On Zen 5 pairs also beat sixteen lanes of AVX-512 that are half full or less, so they serve there too.

SHA-512 stays with Go's library without AVX-512. With the reduction it is 7% of checking.

## What stays missed

- **10 to 12 µs at any batch size.** On Zen 3 it is 11 to 13 from eight together, but 26 for a lone switch's signature, and about 20 for any while the core's other thread is busy.
- **4 µs a report with IFMA.** In the storm, the batch sizes above leave about a fifth of the lanes' work idle or spent on spreading. At high rates that vanishes, and what remains is the two kernels at half speed beside another thread.
  A table of 3 KiB a switch would save 14% by count, for 180 MiB at ten times the network: 0.6 µs of a report's 45. Not built.
- **Forgeries** cost 50 to 60 µs each, since the library judges each. The cure is to let a forger send fewer, which is the peers' allowance.
- **A key's first signature** costs more than with the library, 47 µs against 31 in a batch. That is 0.2 s more of a controller's CPU while 12,000 switches boot, and their other signatures win it back.

## In a cluster

The checker passed on every run, and none lost an update. Other work on the cost of a block landed during these hours, so no pair of rows shows this work quite alone, though the first two come near. Times are in ms, and cores are the busiest controller's.

Storms of 20 s on separate 4-core Zen 5 machines, all with `GODEBUG=cpu.avx512f=off`. Each group was played in turn on one cluster.

| Build | p50 | p99 | Cores |
|---|---|---|---|
| `6be6b53`, with the library; profiled | 48 | 204 | 1.46 |
| `41457c1`, with AVX2 and pairs of hashes; profiled | 44 | 125 | 1.30 |
| The build before that, with counters, for 14 s; profiled | 52 | 146 | 1.43 |
| `eb3a524`, twice | 45, 45 | 169, 167 | 1.23, 1.16 |
| `a7a172f`, twice | 40, 41 | 133, 145 | 1.23, 1.28 |

The same on one Zen 3 of 32 cores, three times each in turn:

| Build | p50 | p99 | Cores |
|---|---|---|---|
| `eb3a524` | 38, 35, 36 | 112, 94, 129 | 1.28, 1.19, 1.21 |
| `a4d8683` | 33, 32, 32 | 103, 79, 88 | 1.51, 1.46, 1.39 |

**The p99 is now better than `eb3a524`'s, and the cores are not:** about 5% more on four cores, and 20% more on 32. Signatures cannot close that. They take 0.14 of a core, and with IFMA 0.07. The rest of the profile
is what each of 190 blocks and 1,600 batches a second costs in system calls and hand-offs; see [block-cost.md](block-cost.md). The run on 32 cores was not profiled.

The tour of all lies, once each. It had a p99 of 958 with three controllers on the library.

| Build | With AVX2 | p50 | p99 | Seconds whose p99 is over 500 |
|---|---|---|---|---|
| `5bc17c4`, with `copies` | 3 of 7 | 49 | 268 | 3 of 300, up to 2,572 |
| `a4d8683` | all | 56 | 228 | 1 of 320: 567 |

No backlog grew under `equivocate`, `mute` or `flood`. The three bad seconds were one stall of 1.6 s, which had nothing to do with the processor. A flooder seems to have been still shut out 4 s after it had stopped, when the next two
liars were, so no quorum was left. `859f35d` came after that, and the second tour had no such stall. Its one bad second was two liars' windows of forgeries, of which each honest controller refused over a thousand.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Three implementations

Each program chooses by its processor. There is nothing to configure.

| Processor | Implementation |
|---|---|
| x86-64 with AVX-512 IFMA and VBMI2, such as AMD Zen 4 and 5, and Intel Xeon from Ice Lake on | Cairn's own, which checks eight signatures at once |
| Any other x86-64 with AVX2, which servers have had since about 2014 | Cairn's own, which checks four at once |
| Any other, such as ARM | The curve25519-voi library |

The first two are one package, `internal/signed/keys/comb`, and differ only in their lowest layer of assembly. All three give the same verdict on
every signature, and make the same signatures, so one cluster can mix them.

The promises of safety hold with any of them. The promised latency has been measured under attack with the first two, in [lab/docs/promises.md](../lab/docs/promises.md). With the
library, four cores are too few: a controller can fall behind in a storm, and the cluster then misses the promise when a quorum needs that controller.

The metric `cairn_signatures_accelerated` is 1 on a controller that uses either of the first two. A hypervisor may hide
the instructions from its guests; look for `avx512ifma` and `avx2` in `/proc/cpuinfo`. To make a program use a slower implementation, start it with one of these
in its environment:

| Setting | Uses |
|---|---|
| `GODEBUG=cpu.avx512f=off` | AVX2 |
| `GODEBUG=cpu.avx2=off` | The library. Go and the library then do without AVX2 as well. |

### Cost

These are microseconds for each signature, on virtual machines whose hosts had other tenants. They are the medians of five runs on an AMD Zen 5, and of three
on a Zen 3, which has no AVX-512. A core whose other hardware thread is idle can take as little as half the time. The library's figures are with its own AVX2 code.

| Signature | Checked together | Zen 5, IFMA | Zen 3, AVX2 | Zen 3, library |
|---|---|---|---|---|
| A switch's, among 12,000 keys | 1 | 13 | 26 | 54 |
| | 8 | 3.6 | 13 | 24 |
| | 48 | 3.3 | 12 | 22 |
| | 512 | 3.2 | 12 | 14 |
| | 48, of which one is forged | 3.7 | 16 | 53 |
| | 48, all forged | 50 | 62 | 50 |
| A switch's, among 120,000 keys | 48 | 3.3 | 13 | 26 |
| A switch's first, which builds its key's table | 1 | 60 | 138 | 44 |
| | 48 | 10 | 47 | 31 |
| A controller's | 1 | 8.5 | 13 | 26 |
| | 5, as in a certificate | 3.0 | 11 | 31 |
| Making one | | 9.7 | 18 | 20 |

```
go test -run '^$' -bench . ./internal/signed/keys
```

A running controller pays more, because its caches are cold and many of its batches are small. In each second of a storm it checks about 5,700 signatures of switches
and 1,750 of controllers, and makes 900. On separate Zen 5 machines with four hardware threads each, all of that takes:

| Implementation | Cores |
|---|---|
| IFMA | 0.07 |
| AVX2 | 0.14 |
| The library | 0.27 |

At high rates a report's signatures take about 5 µs with IFMA. The target of 4 µs is missed: the arithmetic is bound by the multiplier, which two hardware threads share.

A late switch sends a report through three homes. A controller remembers the hashes of each switch's last four valid reports, and so checks
such a report only once.

A switch's key gets a table of 1.5 KiB when the switch first speaks: 18 MiB for 12,000 switches. Outside the library, a
controller's key gets one of 384 KiB, which takes a millisecond or two to build. A process holds at most 128 of those, and
gives any further controllers small ones. Tables hold no pointers, and a check allocates no memory.
