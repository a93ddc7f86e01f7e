# A trial of the speed work

A tester (a model) who wrote none of it asked whether any promise had got weaker: by the [quicker failover](quicker-failover.md), the [cadence](cadence.md), [longer lanes](bursts-in-one-commit.md),
the [hello](hello.md), [polled sockets](polled-sockets.md), [retried bursts](retried-bursts.md) or boots in one commit. It found no lost update, false receipt, wrong fresh answer or blame of an honest party. No sync has moved.

## What did not hold

| Bug | Found by |
|---|---|
| [certified-cuts-not-admitted](bugs/certified-cuts-not-admitted.md) | a seed that failed both with and without a planted bug |
| [feigned-stalls-lengthen-deadline](bugs/feigned-stalls-lengthen-deadline.md) | reading, and then a scenario |
| [padding-fills-narrow-links](bugs/padding-fills-narrow-links.md) | reading, and then real processes behind a slow link |
| [one-switch-holds-the-reader](bugs/one-switch-holds-the-reader.md), [false-welcomes-busy-a-switch](bugs/false-welcomes-busy-a-switch.md) | reading |
| [catch-up-waits-after-outage](bugs/catch-up-waits-after-outage.md) | a seed |

## What is weaker, and stays

- **One liar halves an honest leader's time for a stall**, by falling silent with it. A stall of 50 ms then ends the term, and the longest wait is 98 ms, not 76 (simulator).
- **A hello proves no address.** Whoever knows one switch's public key can keep the others' hellos waiting, since the newest goes first. The threat model's 20 Mbit/s is arithmetic, and was not played.
- **With every pair of controllers a whole R apart**, two liars could depose a new honest leader of an idle cluster, whose honest predecessor's ack it needs: three hops, where it gets 85 ms. That too is arithmetic. At 25, 45 and 60 ms it takes about 74.

## What was run

| What | Result |
|---|---|
| 11,000 seeds, on four builds | One failed. The last 2,000 had all the fixes. |
| 40 searches for delays | None failed. The longest wait was 269 ms. |
| 74 planted bugs, at 51db48cd | 72 were caught. The scenario of a rival cut no longer caught its bug, and does again. "Acks that are never repeated" survived 1,500 seeds, and fails three tests of package lanes. |
| 24 drills of 120 switches, with all 36 lies, crashes, wipes, rollbacks, false datagrams and up to 5% loss | None lost an update. Two that were starved of CPU broke the rule `staleness`, with routes that were tagged stale. That fits the [fetched network that stands in](stale-reads.md), and was not traced. With more CPU both passed, as did two more drills with nine controllers. |
| The datagrams' fuzzer, 1.3 million inputs | Nothing |

## Tests that pass by their seed

The scenarios were played with three other seeds. They are deterministic, so none fails by chance, but these limits are no bounds.

| Test | Limit | Another seed |
|---|---|---|
| `TestDelivery`: liars show what they never commit, national | 500 ms | 597. Over twelve seeds 518, and 632 before the speed work. |
| The same: carriers drop reports, reference | 350 ms | 354 |
| The same: no fault, reference | 100 ms | 251 for one change, probably a port's timer for its record. Over forty seeds the p99 rose from 70 to 84. |
| The same: two are wiped, national | 1.25 copies | just over |
| `TestALyingLeaderAndALyingHomeTogetherKeepNoChangePastThePromise` | 500 ms | 506 |
| `TestALyingCarrierCostsAWaitOnlyNowAndThen`, starves | | 3 slow changes of 85 |
| `TestOverloadIsPushedBack` | 1,500 a second | 1,405 |
| `TestChangeOfLeaderLosesNoBatchAndMovesNoData` | no entry sent again | 6 |

`TestTwoLeadersInARowStallAtThePeak` gave 412 to 467 ms over six seeds, against its limit of 500.

## Not tried

Networks of the national size, liars that each send one useless cut, a lying standby beside a dead carrier, and a real process made to hold a liar's 66 MiB.
