// Package trial sends real packets through bridges that hold what internal/switches/pipeline compiles. It has no agents and no
// controllers: the tests write the switches' tables, and so reach lines and paths that no plan asks for yet. They need root and Open vSwitch, and are skipped without.
//
// The same tests run on Debian 13's Open vSwitch, and on the kernel's datapath under emulation:
//
//	go test ./lab/ovs/trial
//	go test -c -o /tmp/vm/trial ./lab/ovs/trial
//	lab/ovs/trial/release.sh /tmp/ovs-3.5 /tmp/vm/trial
//	lab/ovs/trial/kernel.sh /tmp/vm ./trial
//
// The flag -rounds sets how often flows are lost at random, and -seed which.
package trial
