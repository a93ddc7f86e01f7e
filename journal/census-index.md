# Keeping every service's status

## The problem

Status used to come from the old deriver's index, so readers imported the controller, and a question held up the rounds. `fabric.Status` needs no index, but takes 40 to 80 µs for a service.
The metrics, the console and `service status` all want counts of every service, on every controller. For 200,000 that is 8 to 16 s of a core for each answer.

## Options

| Option | Verdict |
|---|---|
| Count a sample | No. One service that is down must raise the alert, and f+1 controllers must sign the same answer. |
| Cache the last whole count | No. It would be seconds old at best, and cost a core without pause. |
| Share the new deriver's index | No. It knows nothing of ports or of backups that are not in use, and mirrors and clients would import it again. |
| **An index of its own** | Built. It costs a second fabric's memory. |

I (a model) split `Status` into three parts, so that the index and a single lookup run the same code. `Course` reads a service's rules, which is the dear part. `Outcome` judges one crossing, which many services share. `Assess` folds the two.
The index reads a course again only when a rule, the service or its terms change. It keeps no lists of who depends on what: it passes over all crossings, and over all services if any crossing changed.

## Numbers

`go test ./internal/controller/paths -run xxx -bench Census -benchtime 1x -v`: the preset `national`, with 200,000 services and 30 s of its storm. Times are of the CPU, the collector's included, on two cores of a busy AMD EPYC machine.

| | Judging all afresh | Crossings watch switches (69e026bb) | Crossings watch links |
|---|--:|--:|--:|
| Runs | 4 | 1 | 2 |
| The first answer | 13 to 16 s | 7.4 s | 8.2 and 10.1 s |
| An answer in a quiet network | the same | 7 ms | 8 and 10 ms |
| Five a second in the storm: median | | 395 ms | 195 and 203 ms |
| The same: worst | | 1,474 ms | 960 and 997 ms |
| After a new link and a new policy | | 4.0 s | 3.1 and 4.5 s |
| Memory | | 223 MiB | 255 MiB |

Judging afresh took 8 to 10 s before it told spurs and shared ducts apart. The last column has two changes, which I did not measure apart: a crossing is judged again only for its own links and its backup's, and a link in no duct skips the comparison of risks.
The first version's profile had three quarters of a storm's time in judging crossings again. I guessed that most were stirred by some other link of a switch.

**The metrics.** I first counted five times a second, which in the storm is a whole core. Waiting nine times as long as the last count took, up to 10 s, gave three counts in the storm, with 4.0 s in all.
So in a national storm the metrics are up to about 12 s old, and `cairn_services_version` says which version they are of. A reader always gets the version that it asked for, and the first to ask may wait 2 s.

**Left.** What remains is waiting for memory, in the two passes and in `Assess`. A question about a version over 5 s old builds a second index, so a long export of 200,000 services pays the first answer's price. I did not try that on a running cluster.

## Is it right?

`TestAMovingCensusAnswersAsANewOne` moves a census forward and back through the deriver's seeded turmoil, and compares each answer with a new census's and with `fabric.Status`. 300 seeds passed.
Its four usual seeds caught five of six faults that I planted in the index. The sixth, ignoring a link that leaves the plan, now has a test of its own.

## Why a service has no path

"Its first switch has no rule for it" was the answer to a switch that was not moved, a small MTU and a lost filter alike, since the deriver lays nothing there. A search for each listed service is too dear in a disaster.
`fabric.Obstacles` joins the switches once: by open links, then by shut ones, then by the rest. The link that first joined a service's ends is one that has to be mended, and is found in a few steps. It takes no notice of constraints.

## Spurs

The deriver lays a backup in the same duct if it has no better. That counts as `spur`, as such a link did before, and not as `protected`. It is also what a service shows while a better backup is on its way.
A link with no backup is a spur if the wiring has no other way within 40 hops.

## In force

A write is in force when every stop has the rule for the service's present number, constraints and ends. Links and ports do not count: a writer cannot mend those, and the status shows them.
The wait polls the signed status, so it needs no new proof or call. With four controllers and 48 simulated switches on two cores, `service put --wait` took 118 to 161 ms in five runs.
Nothing waits for a removal, or for the old first switch of a service that has moved. The view does not keep what a service was, so the client would have to read that before it writes.
