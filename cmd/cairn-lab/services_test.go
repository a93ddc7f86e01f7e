package main

import (
	"encoding/json"
	"testing"

	"github.com/cairn-sdn/cairn/lab/check/result"
)

func TestADrillFollowsServicesThroughTheirBypasses(t *testing.T) {
	b := newBench(t, 1)
	b.run("gen", "small", "net", "--seconds", "2", "--rate", "50", "--services", "40")
	b.judge("drill", "net", "--out", "out", "--controllers", "4")
	var r result.Result
	if err := json.Unmarshal(b.read("out/result.json"), &r); err != nil {
		t.Fatal(err)
	}
	if s := r.Services; s.Planned != 40 || s.Bypassed == 0 || s.Protected == 0 || s.LeftOut > 0 || r.Checked["roots"] == 0 {
		t.Errorf("got %+v, and checked %v", s, r.Checked)
	}
}
