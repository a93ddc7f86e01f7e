// Package storm is the seeded trial of isolation. Tenants with the same addresses send real packets through six switches, with
// cairn-agent on each and a cluster of controllers, while faults overlap at random. Each packet is judged on every link, and
// where it comes out. The tests need root and Open vSwitch, and are skipped without.
//
//	go test ./lab/ovs/storm
//	go test ./lab/ovs/storm -v -run Storm -timeout 0 -seed 1000 -seeds 40 -rounds 25
//	go test ./lab/ovs/storm -v -run Storm -lines
//	go test ./lab/ovs/storm -v -run Status -timeout 0 -status-rounds 20
//
// A round makes up to five faults, mends them, and waits until every service carries again. A seed has a network of its own, and fixes
// the packets and the faults, but not their timing. Two controllers lie under every even seed.
package storm
