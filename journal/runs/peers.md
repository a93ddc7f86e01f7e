# Beside CometBFT and etcd

*This report was a page of the manual up to 4f6cd8d. The current figures are in [performance](../../docs/performance.md).*

`lab/bench/peers` runs Cairn, CometBFT 1.0.1 and etcd 3.7.4 in turn, on the same signed reports, cores, disk and delays.
CometBFT has Cairn's own evidence checks and view as its application. etcd is the reference that tolerates no liar. It is a
Go module of its own, so Cairn depends on neither.

```sh
cd lab/bench/peers
go run . --out peers.json
```

That takes about 10 minutes.

## Results

These are the medians of three runs of the fourth release (commit 0efbb73), with their ranges. The later fixes [add a sync and a hop](../cost-of-fixes.md#the-sum-as-released) to each commit. [peers/trials.csv](peers.csv) has every trial.
The machine was a 32-core AMD EPYC (Zen 3) virtual machine that ran nothing else. It has no AVX-512, so Cairn and CometBFT
both checked the switches' signatures with Cairn's [AVX2 code](../../docs/design/view.md#signatures).

| | Highest rate, reports a second | p99, healthy (ms) | p99, two nodes stopped (ms) | Median, healthy (ms) | Cores a node, healthy |
|---|---|---|---|---|---|
| Cairn | 45,871 (35,837–59,403) | 44 (43–48) | 94 (93–94) | 30 in each run | 1.1 (1.1–1.2) |
| CometBFT | 35,793 (22,197–46,352) | 97 (93–123) | 208 (204–221) | 63 (62–69) | 1.5 (1.5–1.7) |
| etcd | 60,000 in each run | 39 (39–40) | 174 (88–191) | 26 in each run | 1.1 (1.1–1.2) |

| Target, against CometBFT | Ratio of the medians | In each run | Verdict |
|---|---|---|---|
| At least twice its highest rate | 1.28 | 1.28, 1.28, 1.61 | missed |
| At most 0.45 of its p99, healthy | 0.45 | 0.49, 0.46, 0.36 | narrowly missed, in two runs of three |
| At most 0.4 of its p99, with two faults | 0.45 | 0.45, 0.46, 0.42 | missed |

Two things limit what these figures show.

- **The machine's host had other tenants**, and their load changed between runs, so the ranges of the highest rate are wide.
  Compare only figures from one run. The second run was the fastest for both systems. etcd ran afterwards, while the host was quiet.
- **CometBFT's highest rates are somewhat too low.** In the measured commit, its application sent needless receipts once a search
  had overloaded it. That is corrected, but the three runs have not been repeated. It held 46,352 a second before any overload, and in
  three shorter trials on new clusters it did not hold 55,000. So on a quiet host the true ratio is probably between 1.1 and 1.3. The
  latencies and the profile below are not affected.

### Why the targets are missed

**Highest rate.** Both systems run out of processor time, and most of it goes on work that they share: every node checks and
applies every report, with the same code. This is the mean of the seven nodes' CPU profiles at 36,000 reports a second, which
both held. It is one run, with `--from 36000 --steps 1 --profiles FOLDER`.

| Stage, µs a report | Cairn | CometBFT |
|---|---|---|
| Switches' signatures | 23.8 | 26.5 |
| Applying, Merkle hashing and freeing old nodes | 6.6 | 6.4 |
| Switches' sockets, TLS and receipts | 6.5 | 6.1 |
| Parsing | 1.1 | 1.5 |
| **Work that is the same in both** | **38** | **41** |
| Sockets between nodes | 4.8 | 7.0 |
| Ordering, and keeping the pending reports | 1.6 | 8.0 |
| Log and stored blocks | 1.4 | 3.1 |
| Collecting garbage, the scheduler and the rest | 4.5 | 7.7 |
| **All** | **50** | **66** |

Cairn's own part costs half of CometBFT's. But twice CometBFT's rate would need about 33 µs a report in all, which is less than the
shared work alone. Making that work faster helps both systems. The one design that helps only Cairn is to check each signature on
three controllers instead of seven. It gained about an eighth, and was removed because three liars could then commit a forged report.
The [journal](../peers.md#with-the-avx2-verifier) lists the designs that were tried for all three targets.

Below the limit, Cairn answers much sooner. In that run its median and p99 were 58 and 80 ms, against 136 and 333.

**Healthy p99.** The round trips alone account for about 31 ms of Cairn's 44. The rest is gathering reports into a block, two syncs
and the work itself. Against CometBFT's best run, of 93 ms, Cairn would need 42. A controller cannot safely skip either sync.

**Two faults.** Cairn has to notice that its leader has stopped, and to replace it. It waits long enough that a leader which stalls
for 65 ms keeps its place. The reports that are caught in that one stall wait for up to 183 ms, and a trial of 8 s is short enough for
them to set its p99. The five controllers that remain must also all vote, the farthest included, which raises the median from 30 to 48 ms.
The target would need a p99 of 83 ms.

## Method

| | |
|---|---|
| Cluster | 7 processes placed 3+2+2, round trips of 10, 20 and 25 ms, syncs on, and empty disks. Cairn has its own settings for Go's collector, and the others `GOGC=400`. Each is pinned to 3 of 32 cores, which leaves 11 for the switches. |
| Switches | 12,000, with 180,000 planned links. Each has its own key, and 3 homes. It sends Cairn sealed datagrams, and has its own TLS connection to each home of the others. The results above predate that: Cairn too had TLS. |
| Reports | One update each, from a switch drawn at random: 60% bring a link up, with a countersignature, or take one down, and 40% set a flow. Every cluster gets the same bytes in the same order. |
| Clock | Open loop and evenly spaced, from when a report is due until its first answer has been checked. Resending counts. A wrong answer ends the run with an error. |
| `p99_ms`, the healthy p99 | 5,000 reports a second for 8 s, after a warm-up. |
| `two_faults_p99_ms` | The same, with the leader and the next node stopped by SIGSTOP a fifth of the way in. For CometBFT those are the first two nodes. |
| `max_rate`, the highest rate | The highest rate offered for 8 s, all answered, with p99 within 500 ms. The first search begins at `--from`, and each later one at the last result. It ends within a tenth, or after 7 rates. |

The command makes three runs, starts each with another system, and gives the median of each figure. The file also holds every
trial, with the CPU of the nodes and of the harness, and how late the harness ever sent.

The results above come from `--systems cairn,cometbft --from 50000`, followed by `--systems etcd --from 60000 --steps 4`.
etcd's searches ended between 60,000, which it held, and 65,400, which it did not.

This is not the reference storm of [performance.md](../../docs/performance.md). Reports are signed beforehand, with no handshakes and
no bursts. The view starts with no links up and no flows, and nobody reads routes. A rate held for 8 s can be about 6% above
one that is held for ever. All of that is the same for every system.

## What differs

| | Cairn | CometBFT | etcd |
|---|---|---|---|
| A report goes to | all 3 homes, of which the one in its own site carries it | all 3 homes, but only that one for `max_rate`; they relay it to all | the same, with no relay |
| Switches' signatures | checked once on each node, in batches | the same | not checked |
| The view | updated before each vote | updated while the votes travel | none: the bytes are stored |
| The answer | a certificate, and a Merkle proof of the stream | a Merkle proof of the stream, under a root that is taken on trust | the report's digest |
| Limits on switches, signed forwarding, watching for censorship, snapshots | yes | no | no |
| Timeout | its own default | 40 ms, but 500 ms for `max_rate` | the same as CometBFT |
| Between nodes | TLS, delayed on the nodes' own cores | its own encryption, delayed by a proxy on the harness's cores | plain HTTP, through that proxy |

The proxy costs the peers a loopback hop. The other differences favour them. Each gets the timeout and the number of homes
that suit the trial, while Cairn has one setting for all three. To be trusted, CometBFT's answer would have to
wait for a later block to certify its root, or for three validators to agree.

**CometBFT** is the library's own node, with these changes from its defaults:

- The application keeps the pending reports in place of the mempool. It verifies them on every core ahead of their block.
  Homes relay new reports to all validators every 2 ms.
- The process keeps spare threads, and fetches the view's memory ahead of use, as a controller does.
- A block holds one transaction with all its reports, and the application hash lags by a block.
- There is no pause after a commit. The waits after split prevotes and precommits are 10 ms and 1 ms. Gossip sleeps for 1 ms,
  flushes at once, and has packets of 128 KiB and no practical limit on its rate.
- It stores in Pebble, with no indexer, RPC, peer exchange or kept responses. The signer keeps no file, though the log is synced.
- The two stopped validators are not neighbours in the rotation, which would cost it two timeouts in a row.

`cometbft-shared` is the same, but each of the six load generators has one connection to each validator, for all of its switches.
Cairn does not allow that. Sharing raises CometBFT's highest rate; the [journal](../peers.md) has the figures.

**etcd** is embedded, and its first member leads. Each home puts 2 ms of reports in one transaction, with no gRPC, and
proposes again as soon as the leader changes.

## Flags

| Flag | Default | Meaning |
|---|---|---|
| `--systems` | `cairn,cometbft,etcd` | also takes `cometbft-shared` |
| `--runs`, `--seconds`, `--steps` | 3, 8, 7 | lower them for a shorter run; `--steps 0` skips `max_rate` |
| `--from` | 12 times `--rate` | where the first search begins; from a rate that you give, it moves in smaller steps |
| `--cores` | two thirds of the machine, up to 4 a node | 0, the default below 11 cores, pins nothing |
| `--network` | `meridian`; `tenth` below 11 cores | a preset of `cairn-lab gen` |
| `--rate` | 5,000; 250 a core below 7 cores | the rate of the two latency figures |
| `--rtt`, `--timeout` | `10,20,25`, 40 | in ms |
| `--dir` | the temporary folder | where the nodes write; it must be on a real disk |
| `--profiles` | | a folder for each node's CPU profiles, of the healthy trial and of a search's first rate |

The full network needs about 12,500 open files in a process.
