// Package cases holds scripts that each show one bug on the unchanged programs, as separate processes.
//
// A case is AREA/NAME/run.sh PROGRAMS CHECKOUT. It needs root, and makes namespaces of its own. CONTROL=1 leaves the
// trigger out, so that it must be right. The story of a fixed bug is in journal/bugs/NAME.md. Its exit status is
//
//	0  if the result is right,
//	1  on the bug,
//	2  if its set-up failed,
//	3  if it cannot be judged: it missed its own timing, or the machine lacks speed or a feature of the kernel,
//	4  if the result is right, but late.
//
// verdicts.sh has a function for each. The CI fails at once on 1 or 2, and on a crash in a program's log. It plays a case again
// on 3, and on 4 only if it has measured a stall of the machine itself. So a case checks for lateness last.
//
// open.txt lists the cases of open bugs, which must still show them, as "AREA/NAME: SYMPTOM". The symptom is a part of the line that
// the case prints on that bug. In it * stands for any text, and <=N for a number of at most N. Any other failure fails the CI.
// "AREA/NAME sometimes: SYMPTOM" is for one that needs a race or a kind of machine.
//
// A case has 1.8 cores reserved, of which most use 1.2, and is taken to last 25 s.
// One that needs much more says so in a line of its script.
// A case that holds programs to a time adds "prompt", which puts it before the other jobs on its cores. One that sends a
// stream of packets has that by itself. With "exclusive" it shares its cores with nothing. "hunt" marks a search
// whose seed does not fix its course: what it finds is reported, and fails no run.
//
//	# needs: cores=2 seconds=150
//	# needs: cores=12 seconds=60 exclusive
//
// To play them:
//
//	.ci/run cases
//	.ci/run --count 5 cases/ovs/NAME
//	CONTROL=1 .ci/run 'cases/ovs/*'
package cases
