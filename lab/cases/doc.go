// Package cases holds scripts that each show one bug on the unchanged programs, as separate processes.
//
// A case is AREA/NAME/run.sh PROGRAMS CHECKOUT. It needs root, and makes namespaces of its own. It exits with 0 if the
// result is right, 1 on the bug, and 2 if its set-up failed. CONTROL=1 leaves the trigger out, so that it must be right.
// The story of a fixed bug is in journal/bugs/NAME.md.
//
// open.txt lists the cases of open bugs. "sometimes" marks one that needs a race or a kind of machine.
//
//	go test ./lab/cases -timeout 1h -play open     each must still show its bug, as in .ci/run cases
//	go test ./lab/cases -timeout 1h -play fixed    each must be right
//	go test ./lab/cases -play fixed -run Cases/ovs/table-1 -count 5
package cases
