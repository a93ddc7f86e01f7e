# The simulator skipped most sizes, and its faults stood still

**Found by.** The reviewer of the agreement core (a model), who changed the list of sizes by hand.

**How it showed.** No campaign had founded 6, 8, 9, 11, 12 or 13 controllers. With 6, five seeds made no progress.

**Cause.** The list had four sizes. The stalls were the simulator's own: among 3f+3 members a quorum can leave out all f+1 homes of a switch, and its switches tried no others. A real agent does, after 5 or 10 s.
That takes f+1 faults, so no promise covers it.

**Fix.** One seed in five takes one of the other sizes. A switch that has waited 10 s turns to the other members, but only at those sizes, so that elsewhere the homes must still do.

A schedule's faults also lasted under half a second, and progress was demanded only once they had ended. A new last step moves faults from one controller to the next, with as many out as a quorum can spare.
One is a pause of up to 6 s in which the sockets' buffers fill, and the rest is lost. Without liars a report must be saved within 500 ms of each move. I first allowed 2 s, with which 400 seeds passed on the code of 8d4d74e, whose deadline doubles under such faults. At 500 ms that code fails one seed in 300.
The step comes last so that the other seeds keep their schedules.

**Test.** `TestChaos` demands ten sizes, a moving pause and a long one.

**Campaign.** 2,500 new seeds from 70001000, with the new step forced on in each and 2 s allowed, had no failure. Six took over 8 s to resume, which fits the wait for another controller.
With the step as it is now, 1,500 more from 72000000 had one failure. That seed, and three that the search for planted bugs met, failed in the recovery with a loss. All were the simulated operators' mistakes, which the tools refused:
a backup from just before a change of members, used with the founding trust file, and a clock behind a backup that was dated while the controllers' clocks ran ahead. The operators now avoid both.

**Cost.** A schedule with the new step takes about twice as long, so it is played for one seed in eleven.

**Limits.** The mesh's queues and its own judging of a backlog are not simulated. Only what reaches the replica is.
