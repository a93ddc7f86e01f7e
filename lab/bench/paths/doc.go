// Package paths plays a workload's services against the real deriver and view, in simulated time. The log and the
// switches are fixed delays, so its waits and counts do not depend on the machine, and the whole national preset fits in one process.
//
//	go test ./lab/bench/paths -run XX -bench . -v -timeout 0 -preset national -seconds 30
package paths
