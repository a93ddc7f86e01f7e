# Trial of long outages, and of nine controllers

A model ran this on the programs of 17bc9f12, as a tester who wrote none of the code. No saved write was lost, and no answer was wrong.
It found one minor bug, [removed-controller-keeps-calling](bugs/removed-controller-keeps-calling.md).

All runs shared three cores, which were often saturated, and had at most 30 updates a second. So they say nothing of promise 4.

## The witness

`lab/cases/outages/witness/play.sh` puts each controller on a host of its own behind a bridge, so that a cut also fails ARP. Its Go program runs six agents, two of them with TCP alone,
an application, four readers and two watchers. It judges each answer against the receipts so far: one root for a version, nothing saved missing from a later, fresh or linearizable answer,
no refused write applied, no untagged step back, and no age too low. No fault was planted to try those rules.

| Controllers | Faults | Answers judged | Wrong | Writes and fresh reads were back within |
|---|---|---|---|---|
| 9, placed 3+3+3 | A site is cut off for 256 s, and a fourth controller's interface is down for 140 s of that. | 7,842 in this row and the next two | 0 | 2.2 s; the switches' 1.1 s |
| | That site returns as another crashes, which is then wiped. | | 0 | 1.2 s; all nine voted 10 s after the start |
| | All pause for 160 s, and six resume. | | 0 | 13 s, on saturated cores; the switches' 5 s |
| 7 | All are cut off from everyone for 170 s. Two are wiped, and two others crash, which start last. | 4,266 in this row and the next | 0 | 1.8 s |
| | All crash for 95 s. One returns, and gives stale answers after 1.2 s. Then four more return. | | 0 | 1.2 s |
| 7 | No client or switch reaches a controller for 100 s. Two are wiped, and then two others crash. | 1,620 | 0 | 0.6 s; the switches' 0.3 s |

## The record check

These had 24 switches. For the first two it was built so that each episode lasts all of `-hold`.

| Run | Episodes | Result |
|---|---|---|
| 7, seed 702, 21 minutes | 180 s each of three killed, a quarter of the switches mute, all paused, one cut off and one paused, `blackout`, and three cut off | Every rule held, with 206,652 checks that what is saved stays. |
| 9, seed 902 | Four are lost for 149 s, and replaced by a recovery. | Every rule held. |
| 9, seed 902, `-lab`, 8 minutes | 18 episodes: eight kinds of lie, three replacements at once, a wipe and a rollback, `powercut`, `remnant`, `shrink`, `add`, `split`, `mesh`, `recover`, `loss` and `rewind` | Every rule on answers and saved data held, with 90,765 checks that what is saved stays. It got stuck after `rewind`; see the leads. |

One more run of nine, seed 901, was overloaded by its neighbours, and was ended unjudged.

## Packets

On five bridges in user space, a service carried 50 packets a second through three outages of two to three minutes, with agents restarted and links cut meanwhile. Its path stayed.
In the quietest run, with all seven dead for about two minutes, two restarts, two cuts and the controllers' return lost nothing at the time.
That run had two gaps, of 140 and 1,460 ms, and the others had many. They came while other clusters shared the cores, and were not traced.

## Leads

- After `rewind`, with 13 controllers on three cores, the nine were not all fresh once in 120 s, even at a tenth of the load. One site's four were out of the desk's reach, which points at the check's own router. The removed controllers' calls may have fed that. Repeat it on free cores.
- The record check then waits for a paused mirror to quit, until somebody resumes it.
- With 16 switches it fails at `init`, since no policy names one of its regions.
- `-history` took 44 and 46 s for each archive after the long outages.
- By reading: a hold lives in the controllers' memory, so a rolling restart ends it before its ten minutes.
- By reading: an on-call change has no expiry. A short drain that waits out an outage may be called certified when it has already ended.
- Not tried: an outage of over five minutes, past which a mirror leaps; a change of the plan aimed at an outage's first moment; a long outage with a large network's backlog; nine under the promised rate.
