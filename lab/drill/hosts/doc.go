// Hosts plays a drill in parts on one Linux machine, with each controller as a host of its own: a
// network namespace behind a router that can drop its packets, and a disk that loses its unsynced
// writes when the power is cut. It needs root. lab/docs/promises.md describes the schedule's format.
//
//	go run ./lab/drill/hosts [-load 25s] [-rtt 10,20,25] CAIRN-LAB NET SCHEDULE DIR
//
// It runs in namespaces of its own, so its links, mounts and processes all end with it.
package main
