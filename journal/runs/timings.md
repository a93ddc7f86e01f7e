# Timings of reads, commands and start-up

*This report was a page of the manual up to 4f6cd8d. The current figures are in [performance](../../docs/performance.md).*

This page gives the time that each client call and each `cairnctl` command takes, how many routes a second a cluster answers, and how
long controllers take to start. The scripts that measure them are in `lab/bench/timing`. They need the built programs on the
`PATH`, `jq` and GNU `time`.

```sh
lab/bench/timing/tables OUT --cores 3
```

That measures the reads, calls and commands three times, each on a new cluster of seven, and rewrites their tables here with the
ranges. Everything runs on one machine. The controllers have round trips of 10, 20 and 25 ms between them, but the timed readers
have none, so add your own round trip to each call. All figures on this page are of the fourth release (commit 0efbb73), on a virtual machine that ran
nothing else. Its host had other tenants, and was busiest while the quiet cluster's reads, calls and commands were timed.

## Reads

`cairn-lab time routes` asks for routes between random switches of the reference network, as fast as they come. Random
questions do not recur, so each is a search.

| Load | Flags | Target, routes a second |
|---|---|---|
| bulk | `--from c2 --batch 256 --callers 16` | 20,000 |
| verified | `--callers 2000`, one route a call | 5,000 |

On a quiet cluster:

<!-- reads -->

Measured on 32 cores (AMD EPYC, without AVX-512), with `--cores 3`.

| | Routes a second |
|---|---|
| bulk | 27,065–32,438 |
| verified | 46,255–48,062 |

`lab/bench/timing/storm NETWORK OUT LOAD` adds such a reader to a reference storm of 20 s, on top of the drill's own 2,000 questions a
second. The row `none` is the same drill with no added reader. [docs/reference/limits.md](../../docs/reference/limits.md#readers) gives the limits on reads.

<!-- storms -->

Measured on 32 cores (AMD EPYC, without AVX-512), with no controller pinned to its own cores.

| | Routes a second | Commit p99 (ms) | Cut to route p99 (ms) | Cores |
|---|---|---|---|---|
| bulk | 59,738–59,854 | 86–101 | 109–129 | 1.62–1.68 |
| verified | 64,889–66,107 | 90–108 | 108–125 | 2.48–2.53 |
| none |  | 84–98 | 102–122 | 1.24–1.25 |

Reading as fast as possible adds 7 to 16 ms, by the medians, to the commits' p99, which stays well within the promised 500 ms. Even with no added
reader, the storm on this machine misses its target of 75 ms for a commit. It meets the 120 ms from a cut to a route in two runs of three.
[performance.md](performance.md) has the figures for separate machines.

## Calls and commands

`cairn-lab time calls` gives each client call's median, in ms, of as many as fit in a second, on a quiet cluster of seven.

<!-- calls -->

Measured on 32 cores (AMD EPYC, without AVX-512), with `--cores 3`.

| | 48 switches | 12,000 |
|---|---|---|
| `Version` | 0.70–0.79 | 0.70–0.83 |
| `Controllers` | 0.99–1.07 | 0.99–1.22 |
| `Route` | 1.25–1.33 | 1.37–1.83 |
| `NextHop` | 1.27–1.30 | 1.38–1.57 |
| `NextHops` | 1.29–1.34 | 1.48–1.66 |
| `NextHopTable` | 1.14–1.22 | 56–71 |
| `Routes of 1000` | 8.40–9.23 | 31–33 |
| `Switch` | 1.27–1.53 | 2.34–2.87 |
| `Link` | 0.92–1.09 | 0.88–1.08 |
| `Flows` | 1.70–2.07 | 1.75–1.89 |
| `Receipt` | 1.60–1.92 | 1.42–1.58 |
| `Accusations` | 0.80–0.90 | 0.74–0.95 |
| `PlanHead` | 0.85–0.92 | 0.84–1.03 |
| `Plan again` | 1.82–1.85 | 1.66–1.94 |
| `Network` | 3.89–4.23 | 213–225 |
| `AllFlows` | 7.47–8.03 | 900–988 |

`lab/bench/timing/commands` and `lab/bench/timing/folders` give the `cairnctl` commands, in seconds. `watch` is timed to its first change.
`drain` and `plan apply` read the whole network to judge their effect first.
These commands now do more than when they were timed: `recover show` and `recover sign` load the view, `inspect` reads the kept blocks, `credentials` asks the cluster, and previews read each switch's fence.

<!-- commands -->

Measured on 32 cores (AMD EPYC, without AVX-512), with `--cores 3`.

| | 48 switches | 12,000 | MiB at 12,000 |
|---|---|---|---|
| `status` | 0.04–0.05 | 0.04 | 23–24 |
| `route` | 0.03–0.04 | 0.03 | 21–22 |
| `next-hop` | 0.03 | 0.03 | 22 |
| `switch` | 0.04 | 0.04–0.05 | 23–24 |
| `link` | 0.03–0.04 | 0.03–0.04 | 22–23 |
| `flows` | 0.04 | 0.04 | 22–23 |
| `trace` | 0.05–0.07 | 0.24–0.28 | 66–68 |
| `accusations` | 0.04 | 0.04 | 21–23 |
| `receipt` | 0.04–0.05 | 0.04 | 23 |
| `verify` | 0.02 | 0.02–0.03 | 18 |
| `links` | 0.04–0.05 | 0.47–0.50 | 152–159 |
| `audit` | 0.07 | 3.13–3.75 | 586–617 |
| `export csv` | 0.06–0.07 | 2.04–2.28 | 217–229 |
| `export graphml` | 0.05–0.06 | 0.82–0.87 | 170–177 |
| `export rfc8345` | 0.05 | 0.85–0.86 | 179–205 |
| `import` | 0.01–0.02 | 3.50–3.92 | 224–239 |
| `credentials` | 0.01 | 0.01 | 13 |
| `plan` | 0.00 | 0.00–0.01 | 13 |
| `drain` | 0.10–0.11 | 0.58–0.63 | 156–166 |
| `undrain` | 0.09–0.11 | 0.27–0.29 | 69–71 |
| `plan draft` | 0.09 | 2.02–2.05 | 192–219 |
| `plan check` | 0.02–0.03 | 0.80–0.91 | 154–157 |
| `plan sign` | 0.03–0.04 | 0.88–0.96 | 165–173 |
| `plan apply` | 0.13–0.15 | 1.47–1.71 | 290–311 |
| `init` | 0.07–0.09 | 1.34–1.47 | 98–124 |
| `route --mirror` | 0.01 | 0.01 | 16–17 |
| `history` | 0.03–0.04 | 0.05–0.06 | 21–22 |
| `diff` | 0.01 | 0.53–0.65 | 15–16 |
| `watch` | 0.02 | 0.02 |  |
| `inspect` | 0.04–0.05 | 0.27–0.34 | 235–249 |
| `backup` | 0.05 | 0.56–0.62 | 341–350 |
| `restore` | 0.03–0.04 | 0.22–0.28 | 176–178 |
| `keygen` | 0.01 | 0.01 | 13–14 |
| `recover begin` | 0.01 | 0.00 | 13 |
| `recover seal` | 0.04–0.05 | 0.43–0.50 | 230–247 |
| `recover draft` | 0.04 | 0.73–0.80 | 560–562 |
| `recover show` | 0.00 | 0.00 | 13–14 |
| `recover sign` | 0.01–0.02 | 0.01–0.02 | 15–16 |
| `join` | 0.01–0.02 | 0.15–0.16 | 61–64 |
| `recover apply` | 0.06–0.07 | 0.44–0.55 | 352–360 |

## Start-up

`lab/bench/timing/starts NETWORK RUN 4` gives these times, in seconds from the launch, with 4 cores a controller and no switches
connected. A restart is of all seven controllers, after a storm of 20 s, and is timed to the slowest. The ranges are of three runs
on 32 cores (AMD EPYC, without AVX-512).

| | 48 switches | 12,000 |
|---|---|---|
| A founding controller listens | 0.02 | 0.19–0.27 |
| Restarted, it listens | 0.14–0.15 | 0.37–0.45 |
| It votes | 0.15–0.17 | 0.38–0.47 |
| It takes writes | 0.20–0.21 | 0.41–0.50 |
