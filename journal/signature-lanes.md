# Signatures in eight lanes

## The problem

At eb3a524 a report's signatures, 1.3 on average, cost a controller 35 µs of its 115: the largest stage. The library checks a
batch by one random linear combination. That needs every R decoded, allocates 2 KB a signature in small batches, and on one
forgery starts again one by one. The target was 4 µs. Small batches matter too: votes and answers come singly or in fives, at 25 to 45 µs each.

## How it was measured

The Zen 5 machine was shared and overloaded, and one binary's times varied by a factor of two within a minute. Three methods gave usable figures:

- **Best**: the fifth fastest of 4,000 timings of some microseconds each, with warm caches. It stands for a core to itself. A chain
  of multiplications put the clock at 3.0 GHz in the run that gave the kernels' cycles; there were no cycle counters. The best times in µs are from
  a later run, in which the unchanged kernels were 11% faster, so its clock was about 3.35 GHz.
- **Busy**: the median of nine runs of `go test -bench`, with the variants taking turns.
- **Paired**: variants switched inside one process, call by call. Only this could resolve 5%.

## The roofline

Zen 5 starts two 512-bit multiplications a cycle. A field product is 50 of them, and 5 more to fold. A square is 30 and 5.

| For eight lanes | Multiplier operations | Floor, cycles | Best, cycles | Share of the limit |
|---|---|---|---|---|
| Adding a table's entry, 7 products | 392 | 196 | 280 | 70% |
| Doubling, 3 products and 4 squares | 313 | 157 | 210 | 75% |
| A square in a chain, bound by latency | 36 | 18 | 35 | |
| SHA-512, two blocks | | | 1,730 | |

A switch's signature is 96 additions and 31 doublings, so its floor is 2,960 cycles, or 0.9 µs. In a batch of 48 it takes 5,400 cycles, or 1.6 µs:
4,170 in those two kernels, 440 to hash and reduce, and the rest in the shared inversion, choosing entries and Go. That is 2.1 µs a report.
A controller's is 64 additions: a floor of 1,570 cycles, and 3,280 taken.

## What was built, and what each part gains

Each lane computes Q = [s]B − [k]A from signed combs, and Q's encoding is compared with R's bytes. There is no randomness, R is
not decoded, and each signature has its own verdict. Figures are µs a signature, busy.

| | eb3a524 | Now | Best |
|---|---|---|---|
| A switch's: 1; 8; 48; 512 together | 42; 31; 28; 17 | 14; 3.8; 3.6; 3.0 | 6.5; 1.8; 1.6 |
| 48, of which one is forged; all forged | 61; 62 | 4.5; 55 | |
| A key's first: 1; 48 | 65; 37 | 48; 9.3 | |
| A controller's: 1; 5; 48 | 48; 35; 27 | 8.9; 3.2; 1.8 | 4.2 for 1; 1.0 for 48 |
| Signing | 18 | 7.2 | 5.5 |

| Part | With | Without |
|---|---|---|
| Spreading one signature over the lanes: a switch's; a controller's | 14; 8.9 | 25; 18 |
| Tables of 384 KiB for controllers: 1; 5; 48 | 8.9; 3.2; 1.8 | 12.6; 6.2; 2.7 |
| Inverting by binary GCD, not by a power: one controller's | 8.9 | 10.1 |
| The same, the inversion alone, busy | 2.6 | 4.3 |
| Our own reduction modulo L, best | 0.07 | 0.15 |
| That, the GCD, and choosing entries in vectors together: 48, best, at one clock | 1.6 | 1.8 |
| Fetching the next group's tables, paired: 48 among 120,000 keys, twice | 2.16, 2.92 | 2.27, 2.96 |

**Spreading.** With four signatures or fewer, each takes two to eight lanes, which share its additions and are summed at the end. The 31
doublings cannot be shared, which is why a lone switch's signature costs more than a lone controller's, whose table needs none.

**The shape of a switch's table.** These are counts, and only the first was built. Memory decided: 3 KiB would take 350 MiB of the
2.5 GiB at ten times the network, to save about 8% of a batch's time and 1 µs of a lone signature's.

| Size | Combs × teeth | Additions | Doublings |
|---|---|---|---|
| **1.5 KiB** | **2 × 4** | **64** | **31** |
| 1.5 KiB | 1 × 5 | 51 | 50 |
| 3 KiB | 4 × 4 | 64 | 15 |
| 12 KiB | 1 × 8 | 32 | 31 |

**A second stage for odd signatures.** Sending everything that fails the comparison to the library is simpler. But the holder of a key can add
a point of small order to R. ZIP-215 accepts the result, so he could not be blamed, and every such report would cost all seven controllers 45 µs a
signature. So a group with a mismatch decodes its R's and applies the rule itself, for about 5 µs a group. This also makes the lanes' verdict
exactly the library's, so tests can demand equality, and any disagreement in service is a fault that turns the lanes off.

**Forgeries** still cost what they did, because the library judges each one. They no longer make their neighbours dearer.

**Failing closed.** A table of zeros gives the "point" (0, 0), whose encoding is zeros and which passes a naive test for the identity. Both
comparisons refuse it, and a test plants such a table.

**Keys' first use.** The plan decoded each key to validate it before the library decoded it again. Now the table's
construction is the only decoding. While 12,000 switches boot, building all their tables takes a controller 0.2 s. The limit of 128 large
tables came from asking what a made-up lineage of rosters could make a client allocate.

**Signing** reads all entries of a 48 KiB table, and inverts by a power, since the GCD's time depends on its input. The power is 45% of the
time. Blinding the GCD's input would save about 1.5 µs; we kept the simpler argument. A test reads the assembly and shows that no vector
reaches a branch or an address. No timing experiment was run.

## What did not help

All are best times in ns for an addition and a doubling, against 94 and 71 in the same run.

| Tried | Result |
|---|---|
| One set of accumulators in a product, which saves 17 instructions | 93, 70 |
| One set for the lower columns only | 91, 69 |
| Shifts and additions in place of VPMULLQ to multiply by 19 | 100, 78 |
| Two other orders of the addition's products | 95 and 100 |
| Two squarings with shorter chains | 7-10% off a chain of squares, but 73-74 for a doubling |
| Fetching the first group's tables before hashing (734e872, 972320c) | no change, paired |

Wrong guesses:

- We expected to need an instruction scheduler, because the first timings showed the kernels at half the limit. That was the core's other
  hardware thread. Alone they were at 70 to 75% as first written.
- We expected the GCD to take 0.8 µs. It takes twice that on a quiet core, in chains of dependent multiplications and in its matrix products.
- A controller's profile showed a fifth of the time in cache misses, and the message of 972320c says that prefetching is the cure. It gains 1 to 5%.
  The dearest miss was a nil check that the compiler had put on a table's address, and that went in the same commit.

## In a cluster

Seven controllers of four hardware threads on separate machines, with the ordering of f39ef6f, for 20 s. "Library" is the same program with the lanes turned
off, in the switches too. The checker passed on every run. At 20,000 a second most route questions timed out with either.

| | Library | Lanes |
|---|---|---|
| The storm, two runs each: p50, ms | 54, 56 | 45, 45 |
| p99, ms | 227, 239 | 150, 284 |
| Cores | 1.24, 1.28 | 1.12, 1.11 |
| Switches' signatures, µs a report, by profile | 31-40 | 5.6-7.4 |
| Votes' signatures, ms of CPU a second | 42-46 | 8-13 |
| 20,000 a second, one run each: p50 / p99, ms | 109 / 246 | 61 / 135 |
| Cores | 2.05 | 1.67 |
| Switches' signatures, µs a report | 31-34 | 5.0-5.7 |

We did not find the cause of the p99 of 284; that run's profile shows the same time in signatures as the other's.

**The target of 4 µs is met on a core to itself, and missed in the cluster.** There a doubling, which touches no table, takes 132 ns against 62, as it does on
any machine of ours that is busy. Of 5.4 µs at 20,000 a second, 3.1 were the two kernels, 0.5 hashing and reducing, and about 1 cache misses on keys
and plans. What remains is fewer additions for more memory: 7% from a base table of 2.3 MiB, and 8% from 3 KiB a switch. Neither was built, as both together would not reach 4.

## Without IFMA

On an idle Zen 3, medians of four runs, alternately with eb3a524:

| | eb3a524 | Now |
|---|---|---|
| A switch's: 1; 48; 512 | 35; 21; 17 | 36; 21; 15 |
| A controller's: 1; 2; 5; 48 | 35; 39; 28; 21 | 24; 23; 24; 20 |

The one gain is from the library's fixed-base tables for controllers' keys, 40 KiB each, and the same comparison of encodings. A key gets one after ten uses.
Switches' keys are too many for that. By counting operations, the same combs would take about 16 µs on 64-bit scalar arithmetic, and about 6 in four lanes of AVX2.
The second is the design to try if such processors come to matter, at the price of a second body of assembly, and of the library as an independent path.
They did: see [signatures-without-avx512.md](signatures-without-avx512.md). The package `ifma` has been called `comb` since.

## The generator and the tests

The generator uses avo for register allocation, so the formulas read as formulas. Each limb carries its largest possible value, and an operation that could
overflow stops the generator. Random tests could not replace that: an overflow needs many limbs near their bounds at once.

Twenty faults were planted in the Go code, one at a time. The tests caught sixteen. One of the others changed nothing for points of the curve. Three were on the library's
path, where nothing tested an R of small order, a non-canonical R, or s + L; tests for those were added, and catch them.

## As built

These are the details and figures of the design as it stood at 47547c68.

### What guards against a fault in Cairn's own arithmetic

All seven controllers may run this code, so a fault in it would not be one of the two that the cluster tolerates.

- **The library has the last word on a refusal.** Nobody is blamed for a signature unless the library refuses it too. This is
  why a forgery costs about as much on every processor. If the library accepts one that Cairn's code refused, the program uses
  the library until it restarts, and `cairn_signatures_accelerated` falls to 0.
- **Only the library checks a proof of a lie,** so a fault cannot convict an honest controller.
- **It tests itself before its first use,** with true and false signatures. If it fails, the program uses the library.
- **Overflow is ruled out when the assembly is written.** The generator in `internal/signed/keys/comb/gen` follows the largest
  value of every intermediate number, and stops if one could leave its register. `ifma.go` and `avx2.go` there list the bounds.
- **Tests compare it with independent code:** the arithmetic with `math/big` at those bounds, verdicts with the library,
  and signatures with Go's own. They cover points of small order, non-canonical encodings, every flipped bit, and every
  message length up to five hash blocks. `FuzzVerify` and `FuzzSign` go on from there.
- **The AVX2 code holds nothing of AVX-512.** A test reads the assembly for that, since a newer processor would run such an instruction without complaint.

Nothing checks a signature a second time once Cairn's code has accepted it. For a defence that does not rest on these tests, run
at least three of the seven controllers with the library: then no quorum of five is without one, unless controllers lie as well. Give those more cores.

Signing takes constant time: no branch and no memory address depends on a secret. Checking handles only public values, and does not.

### Changing the assembly

Edit the generator, never `ifma_amd64.s` or `avx2_amd64.s`, and then run:

```
go generate ./internal/signed/keys/comb
go test ./internal/signed/keys/...
go test -C internal/signed/keys/comb/gen -count=1 .
```

The last command fails if the committed assembly is not what the generator writes. Run the tests on a processor with IFMA,
where they run once with each instruction set. On any other they leave out what it lacks. Fuzzing uses the best that there is, so fuzz
a second time with `GODEBUG=cpu.avx512f=off`.

## Details at 0dd39ee7

A signature (R, s) by the key A is good if s is below the group's order, R decodes to a point, and `[8]([s]B − [k]A − R)` is the identity. B is the base point, and k is the SHA-512 hash of R, A and the message.
This is ZIP-215, which gives one verdict whether signatures are checked singly or together. Cairn refuses to enrol a key that is not canonically encoded, or is of small order. Fields of a message that no signature covers are dropped on arrival.
