//go:build linux

// Seeded-trial plays the hosts and the appliance of run.sh, and taps every link. It sends marked frames, and judges each
// wherever it is seen, by a model of its own. It exits with 1 on a symptom that no open bug explains, and with 2 if it could not judge.
package main
