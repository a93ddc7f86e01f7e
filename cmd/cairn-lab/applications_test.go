package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// try runs cairnctl, and returns an error unless it exits so and prints the words. In the line, ~ stands for the bench's folder.
func (b bench) try(status int, line string, words ...string) (string, error) {
	var out, warnings bytes.Buffer
	got := cli.Run(b.Context(), strings.Fields(strings.ReplaceAll(line+" --config ~/run/client.toml", "~", b.dir)), nil, &out, &warnings)
	if all := out.String() + warnings.String(); got != status || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(all, w) }) {
		return "", fmt.Errorf("cairnctl %s: want status %d and %q, got %d:\n%.2000s", line, status, words, got, all)
	}
	return out.String(), nil
}

// ctl repeats a command until it ends as wanted, since a starved cluster may have no quorum for a time.
func (b bench) ctl(status int, line string, words ...string) (out string) {
	b.Helper()
	must.Eventually(b, func() (err error) {
		out, err = b.try(status, line, words...)
		return err
	})
	return out
}

func (b bench) change(name, flags string, words ...string) {
	b.Helper()
	b.ctl(0, "plan draft ~/"+name+" "+flags, words...)
	for _, operator := range []string{"1", "2"} {
		b.ctl(0, "plan sign ~/"+name+" --key ~/run/operators/operator"+operator+".key")
	}
	b.ctl(0, "plan apply ~/"+name)
}

// python returns an interpreter that can run the example.
func python(t *testing.T) string {
	for _, path := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(t.Context(), path, "-c", "import cryptography").Run() == nil {
			return path
		}
	}
	t.Skip("python3-cryptography is not installed")
	return ""
}

func TestApplicationsWriteToARealCluster(t *testing.T) {
	b := newBench(t, 0)
	host, port, err := wan.FreePorts(1)
	must.Pass(t, err)
	mirror := fmt.Sprintf("%s:%d", host, port)
	up, await := b.start("up", "net", "--run", "run", "--controllers", "4", "--mirror", mirror)
	await("ready")
	defer b.interrupt(up)
	link := strings.Split(strings.Split(string(b.read("net/links.csv")), "\n")[1], ",")
	ends := link[0] + "," + link[2]
	file := func(name string, block, rows int, more string) {
		text := "name,prefix,from,to\n"
		for i := range rows {
			text += fmt.Sprintf("%s%d,10.%d.%d.%d/32,%s\n", name, i, block, i/256, i%256, ends)
		}
		b.write(name+".csv", text+more)
	}
	const asLab, asShop = " --key ~/run/applications/lab.key", " --key ~/shop/application.key"
	part := func(name string, test func(b bench)) {
		t.Run(name, func(t *testing.T) { test(bench{t, b.dir, b.program, b.machine}) })
	}

	part("a bad row at the end of a long file saves none", func(b bench) {
		file("bad", 9, 600, "last,10.99.0.0/16,nowhere,"+link[0])
		b.ctl(1, "service put ~/bad.csv"+asLab, "bad.csv, line 602", "a switch that the plan lacks")
		b.ctl(0, "service status --json --linearizable", `"services": 0`)
	})
	part("several holders of one key", func(b bench) {
		var writers sync.WaitGroup
		for i, rows := range []int{600, 300, 1, 1, 1} {
			file(fmt.Sprint("w", i, "-"), i, rows, "")
			writers.Go(func() { b.ctl(0, fmt.Sprint("service put ~/w", i, "-.csv", asLab), fmt.Sprint("put: ", rows)) })
		}
		writers.Wait()
		b.ctl(0, "service status --json", `"services": 903`, `"carrying": 903`)
		b.ctl(1, "service remove w2-0 --if-revision 0 --json"+asLab, `"condition_failed"`)
		b.ctl(0, "service remove w2-0"+asLab)
		b.ctl(0, "service remove w2-0"+asLab, "has no service named w2-0")
		b.ctl(1, "service status lab/w2-0", "has no service named")
		if n := strings.Count(b.ctl(0, "service list --linearizable"+asLab), "lab/w"); n != 902 {
			b.Errorf("%d services are listed", n)
		}
		b.ctl(0, "history lab/w2-0 --mirror "+mirror, "put w2-0, 10.2.0.0/32", "REFUSED", "remove w2-0")
		b.ctl(0, "diff 1 --mirror "+mirror, "service lab/w3-0: was absent")
	})
	part("a grant has a scope, a quota and an end", func(b bench) {
		b.ctl(0, "keygen application shop ~/shop")
		file("s", 20, 2, "")
		b.ctl(1, "service put ~/s.csv"+asShop, "no grant")
		terms := fmt.Sprintf("switch=%s,switch=%s,prefix=10.0.0.0/11,services=2", link[0], link[2])
		b.change("grant", "--add ~/shop/shop.pub --grant shop,"+terms, "+ application shop", terms)
		for why, f := range map[string][2]int{"does not cover the prefix": {40, 1}, "as many services": {20, 3}, "takes that traffic: lab/w3-0": {3, 1}} {
			file("x", f[0], f[1], "")
			b.ctl(1, "service put ~/x.csv"+asShop, why)
		}
		b.ctl(0, "service put ~/s.csv"+asShop)
		b.change("revoke", "--revoke-application shop", "REVOKED")
		b.ctl(1, "service remove absent"+asShop, "revoked")
		b.ctl(0, "service list shop", "shop/s0", "shop/s1")
	})
	part("the operators are shown what a change does to applications' services", func(b bench) {
		b.change("take", "--service own,10.3.0.0/16,"+ends, "DISPLACED, so that they carry nothing: lab/w3-0\n")
		b.ctl(0, "service status lab/w3-0", "down", "operators")
		b.ctl(1, "service remove own"+asLab, "a service of the operators")
		b.ctl(0, "service remove own absent"+asLab, "the operators' stays")
		b.ctl(0, "drain "+link[0]+" --dry-run --for 1h --reason test", "strand these services", "lab/w0-0")
	})
	part("services between tenants' ports carry, and miss no waypoint", func(b bench) {
		b.write("tenant.csv", "name,prefix,from,to,from_port,from_vlan,to_port,to_mac\nt,10.60.0.0/16,"+ends+",in,7,out,02:00:00:00:00:01\nback,10.61.0.0/16,"+link[2]+","+link[0]+",out,,in,02:00:00:00:00:02\n")
		b.ctl(0, "service put ~/tenant.csv"+asLab)
		b.ctl(0, "service status lab/t --json", `protected"`)
		b.ctl(0, "service status lab/back --json", `protected"`)
		b.ctl(1, "audit --linearizable", " 0 bypasses") // The workload's own flows are black holes.
	})
	part("the example in Python", func(b bench) {
		b.write("cluster.json", b.ctl(0, "credentials ~/reader.pem --json"))
		example := exec.CommandContext(b.Context(), python(b.T), filepath.Join("..", "..", "examples", "provision", "provision.py"),
			b.path("cluster.json"), b.path("run/applications/lab.key"), "py", "10.50.0.0/16", link[0], link[2])
		if out, err := example.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("py is carrying traffic")) {
			b.Fatalf("%v\n%s", err, out)
		}
		b.ctl(0, "service status lab/py", "10.50.0.0/16")
		example = exec.CommandContext(b.Context(), example.Path, append(example.Args[1:4:4], "py", "10.50.0.0/16", link[0]+":in@300", link[2]+":out", "02:00:00:00:00:03")...)
		if out, err := example.CombinedOutput(); err != nil {
			b.Fatalf("%v\n%s", err, out)
		}
		b.ctl(0, "service status lab/py --json", `"from_port": "in"`, `"from_vlan": 300`, `"to_port": "out"`)
	})
}

func TestADrillChecksWritesWhileTwoControllersLie(t *testing.T) {
	b := newBench(t, 4, "0,lie,c1,censor", "0,lie,c4,bad-route", "1000,lie,c1,forge", "1000,lie,c4,replay", "2000,lie,c4,stale-read")
	b.write("net/events.csv", "at_ms,event,switch,port,cost,priority,prefix\n") // After a storm, the drill would wait for the links' holds to end.
	b.judge("drill", "net", "--out", "out", "--writes", "60", "--applications", "3")
	var r result.Result
	must.Pass(t, json.Unmarshal(b.read("out/result.json"), &r))
	if w := r.Writes; w.Applied == 0 || r.Checked["receipts of writes"] != w.Applied+w.Refused || r.Checked["writes"] < w.Applied {
		t.Errorf("got %+v, and checked %v", w, r.Checked)
	}
}

func TestTheDemoPassesAndItsWriteIsJudged(t *testing.T) {
	b := newBench(t, 1)
	b.judge("demo", "--out", "out")
	var r result.Result
	must.Pass(t, json.Unmarshal(b.read("out/result.json"), &r))
	if r.Writes == nil || r.Writes.Applied != 1 || r.Services.FailedOver == 0 || r.Checked["exported paths"] == 0 {
		t.Errorf("got %+v and %+v, and checked %v", r.Writes, r.Services, r.Checked)
	}
}
