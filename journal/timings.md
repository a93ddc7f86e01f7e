# Timing every call and command again

The tables of journal/runs/timings.md dated from before lanes. I measured them again to find anything that had become much slower: the calls and
commands at 640ec8c, and the starts at cbd1d79. The old figures are of bc4ce38, on another day, and nobody noted whether that machine had
AVX-512. This one did not. Rows that nobody had touched moved by up to a fifth or so, so only larger changes are listed.

| At 12,000 switches | bc4ce38 | 640ec8c | Likely cause, not profiled |
|---|---|---|---|
| `plan apply` | 0.31–0.45 s, 53–63 MiB | 1.69–1.81 s, 319–351 MiB | It now judges the change again on the present network. |
| `drain` | 0.27–0.29 s, 56–59 MiB | 0.62–0.66 s, 152–170 MiB | It now reads the network. |
| `plan draft` | 1.44–1.86 s, 156–163 MiB | 2.14–2.38 s, 244–259 MiB | not looked into |
| `import` | 2.47–3.27 s | 3.67–4.16 s | not looked into |
| `diff` | 0.25–0.32 s | 0.38–0.69 s | not looked into |
| `backup` | 0.43–0.51 s | 0.62–0.64 s | not looked into |
| `Controllers` | 0.64–0.84 ms | 1.10–1.47 ms | not looked into |
| `Route` | 1.90–2.21 ms | 4.10–4.51 ms | Unknown. It is the first search after the load, and `NextHop`, which follows it, is no slower. |
| `Routes of 1000` | 29–34 ms | 41–62 ms | Unknown. Sustained verified reads rose, from 47,646–52,997 a second to 56,701–61,970. |

## Reads in a storm, before lanes

These were in the manual, with the targets of their time.

In a storm of 20 s, on top of the drill's own 2,000 a second. `lab/bench/timing/storm` plays one.
[docs/reference/limits.md](../docs/reference/limits.md#readers) says how reads give way. **This machine's host was starved**: its cores waited for a sixth to two thirds as long as they ran, so even with no extra
load the commit p99 misses its target of 100 ms. Bulk reads added 36 to 94 ms to it, so reads do push commits past that target. The mirrors' worst run is the one that waited most. On a quiet host, at
0b81515, the two read loads gave 30,000 to 48,000 routes a second with a commit p99 of 94 to 145 ms.

Measured at c613143, on 32 cores (AMD EPYC), with `--cores 3`.

| | Routes a second | Commit p99 (ms) | Cut to route p99 (ms) | Cores |
|---|---|---|---|---|
| bulk | 19,520–25,393 | 189–268 | 220–324 | 1.23–1.30 |
| none |  | 152–205 | 164–217 | 1.11–1.18 |
| verified | 21,430–31,553 | 204–269 | 240–312 | 1.53–1.71 |
| 4 mirrors |  | 181–699 | 227–1,423 | 1.05–1.17 |

The row for four mirrors was not measured again, for lack of time. The new rows are of cbd1d79 and were not pinned, so the two tables do not compare.

## The storm without AVX-512

The same files of a 20 s storm, played alternately by an old commit and by cbd1d79, three times each, on one quiet 32-core Zen 3:
`cairn-lab drill net --rtt 10,20,25 --switches-per-process 4000`. Each commit brings its own lab. The checker passed every run.

| | p50, ms | p99, ms | Worst 5 s, ms | Cut to route p99, ms | Load, s | Cores | MiB |
|---|---|---|---|---|---|---|---|
| eb3a524 | 38.4, 35.0, 35.6 | 109, 104, 99 | 118, 108, 102 | 144, 124, 122 | 16.9, 13.1, 13.1 | 1.07–1.30 | 929–961 |
| cbd1d79 | 34.0, 34.0, 35.8 | 116, 115, 147 | 130, 126, 153 | 153, 167, 244 | 12.4, 11.1, 13.1 | 1.50–1.67 | 479–558 |
| e82bdf2 | 39.4, 37.8, 40.8 | 295, 293, 283 | 306, 309, 311 | 332, 335, 351 | 20.4, 16.3, 17.3 | 1.94–2.26 | 823–906 |
| cbd1d79 | 34.6, 34.6, 34.8 | 114, 111, 124 | 134, 116, 131 | 160, 240, 206 | 14.6, 11.9, 11.8 | 1.56–1.69 | 479–550 |

On such a processor the present product has half the memory of eb3a524, but a longer tail and a third more CPU, in every pair. I have not profiled it.
My guess is that lanes check signatures in smaller batches, which costs little with the vector verifier and much with the library.

## Again, at 0efbb73

All tables were measured again on a Zen 3. `lab/bench/timing/tables` looked for the page one folder too low, and so ended in an error after all its work; that is mended.

| At 12,000 switches | Before | 0efbb73 | Cause |
|---|---|---|---|
| `Route` | 4.10–4.51 ms | 1.37–1.83 ms | The first searches after a load had cold bounds: see [tenfold.md](tenfold.md). |
| `Routes of 1000` | 41–62 ms | 31–33 ms | Probably the same. |
| The storm with no added reader: p99; cores | 111–124 ms; 1.58–1.65 | 84–98 ms; 1.24–1.25 | Probably the AVX2 verifier, above all. |
| `verify`, and other short commands that check a certificate | 0.00–0.01 s, 14 MiB | 0.02–0.03 s, 18 MiB | Probably the AVX2 verifier's table of 384 KiB for each controller's key, which a single check does not repay. Not profiled. |
| `NextHopTable` | 50–54 ms | 56–71 ms | not looked into |
| Bulk reads on a quiet cluster, a second | 38,541–41,698 | 27,065–32,438 | see below |
| Verified reads on a quiet cluster, a second | 56,701–61,970 | 46,255–48,062 | see below |

The fall in the last two is not explained. The host was busier in that part (the cores waited for 52 s in 1,808 of work, against 6 in 2,300 during the storms), and a reader's share is counted by the clock. In the storms, on
the same machine, both rates were what they had been. On an overloaded machine, in turn, 6be6b53 gave 22,639 and 24,230 in bulk and 27,301 and 28,103 verified, and the new build between them 19,363 and 27,307. So a real loss in bulk reads is not ruled out.
