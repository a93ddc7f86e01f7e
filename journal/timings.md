# Timing every call and command again

The tables of docs/timings.md dated from before lanes. I measured them again to find anything that had become much slower: the calls and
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
[api.md](../docs/api.md#limits) says how reads give way. **This machine's host was starved**: its cores waited for a sixth to two thirds as long as they ran, so even with no extra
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
