// Package cases holds scripts that each show one bug on the unchanged programs, as separate processes.
//
// A case is AREA/NAME/run.sh PROGRAMS CHECKOUT. It needs root, and makes namespaces of its own. CONTROL=1 leaves the
// trigger out, so that it must be right. The story of a fixed bug is in journal/bugs/NAME.md. Its exit status is
//
//	0  if the result is right,
//	1  on the bug,
//	2  if its set-up failed,
//	3  if it measured that this machine cannot judge it, for want of speed or of a feature of the kernel.
//
// open.txt lists the cases of open bugs, which must still show them. "sometimes" marks one that needs a race or a kind of machine.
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
