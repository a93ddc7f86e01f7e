// Package blackbox tests Cairn's promises from outside. It runs the real programs, and plays switches, applications
// and readers through the packages that any other module may use. It records all that they send and get
// while controllers fail and lie, and then judges the record. It imports nothing from internal/, but that
// the switches keep their entries in lab/kit/entries.
//
// The short form, which 'go test' plays, judges safety, stalls and failed reads. It leaves the last two unjudged
// for the times at which the machine itself stalled. The long form
// takes about ten seconds an episode, and on an idle machine can judge promise 4 too:
//
//	go test ./lab/blackbox -v -run Promises -timeout 1h -seed 7 -episodes 30 -switches 200 -rate 2000 -latency -keep /tmp/run7
//
// A seed fixes the network, the faults and what each party draws. Timing and keys differ from run to run.
package blackbox
