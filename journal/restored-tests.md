# Tests that had been eased, and checks that could not fail

A model compared every test of 13b75d06 with its form in 4f6cd8d. It found limits that had been raised, warm-ups made longer and seeds cut, mostly with no word in the commit.
I (a model) put them back. A test that then fails is marked as a known issue, with a ceiling just above what it measures.

| Test | Had become | Is again | Result |
|---|---|---|---|
| `TestTwoLiarsGainLittleByStintingCredit` | 3 s for 100,000 flows | 600 ms for 30,000, and the other too | [fails](bugs/stinted-credit-slows-table.md) |
| `deploy` in lab/sim | faults after 5 s | after 2 s | [one test fails](bugs/lying-carrier-tried-too-often.md) |
| `TestInAnOverloadCopiesAreNotSubmittedAndDoNotHideTheQueue` | waits 2.1 s | 500 ms | [fails](bugs/lapsed-report-waits-in-overload.md) |
| `TestTheLargestSiteIsLostForGoodUnderWrites` | demands a failed read | demands a stale one | failed: `reads-fail-until-first-block` |
| `TestLateReportsDoNotFeedAnOverload` | only the end, with no crash | the whole run, also with crashes | [fails](bugs/burst-on-busy-cores-misses-promise.md) |
| `TestDelivery` | 8 pairs of faults | 12 | passes |
| `stoppage.play` | later bursts only after a crash | after every fault, with nine controllers too | passes |
| Two tests of forwarding | 16 and 4 seeds | 30 and 8 | pass |
| `TestADrillChecksWritesWhileTwoControllersLie` | 2 s | 4 s | passes |
| `writeWaits` in lab/blackbox | no rival holders of a key | all writers | judged only with `-latency` |
| .ci/fuzz | 2,000 inputs | 10,000 | passes |
| The three tests of e1c34975 | deleted with their fix | back with it | pass |

## Seeds

- The late sweep's four worlds, and two seeds of [two stalling leaders](bugs/two-stalling-leaders-run-late.md), are now played, as known issues.
- **The black hole after a recovery was no bug.** In the two worlds that I printed, a policy with several roles bound the service, and the roles were as they had been before the recovery.
  The test had itself taken away the last switch of a role, so the service was rightly down before and after. It now checks, before the recovery, that just the services with no route are down, and excuses only those.
  The 300 worlds from seeds 148 and 91000 pass.
- The wait of 543 ms in `TestDelivery` is gone from its seed: the longest of 12 seeds is 399 ms, and of 16 with the longer warm-up 445. A new number of the rules changes every root, so that proves no fix.

## Checks

- **A drill** that printed "BROKEN" ended with 0. It now ends with 4, or with 3 if the workload itself was played late. I first thought of 1, but then a script cannot tell a slow run from an unsafe one, and three cases need that.
- **An outage's backlog** was left out of the drill's p99. A wait now counts with its longest part outside outages. So drills with an outage now say "BROKEN" for as long as [the backlog](bugs/backlog-after-outage.md) is slow.
- **The black box** always judges stalls of 5 s. On a machine that stalled, the test is then skipped as not judged.
- **`known.Bug`** with a harm of 0 or 1 took any failure for the known one. `known.Error` and `known.Wrong` take only their own symptom.
- **The cases** of open bugs run in CI, and must show their bug in one of three tries. One try would let a race or a slow start refuse sound work. With no demand at all, a fixed bug would stay on the list.

## The black box, later

Another model made it stricter in three ways, and the model that led the work was the second reader.

- It counts a backlog from the moment that five vote, where it left out 3 s. Only `-latency` judges that.
- A plain read must be answered, unless all seven were struck or an aftershock is under way.
- A stall of the machine excuses only what happened during it, or in the 5 s after.

Of 48 runs on six shared cores, 47 passed. In the other, a paused controller died of SIGHUP just as the shell that had started the run in the background ended. A stopped `sleep`, started in that way, died alike. So keep that shell alive.

## Not done

In the short tests of the drills and the console, `starved.Machine` still excuses by any stall. The stage `ovs` may still end unjudged.
The fuzz targets have no stored corpus, and a model that must fail may fail by any of its assertions, though no longer by an index out of range. Of the hundred tests of the old transport, most were of code that is gone; they have not all been read for claims that still apply.

`restart-ignores-constraints` is marked "sometimes". It showed on a busy machine, and in none of three tries on a quiet one. The code that causes it has not changed, so the bug stays listed. That mark has had no second reader.
