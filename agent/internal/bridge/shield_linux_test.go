package bridge

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/tools"
)

func TestTheAgentClosesPortsThatAreOpenOrReportsThem(t *testing.T) {
	tools.Need(t, "nft")
	s := newLone(t)
	s.adopt("red", layout.Use{Role: layout.Tenant})
	run := func(line string) string { return must.Get(s.bridge.Output(t.Context(), "%s", line)) }
	closed := func() bool { return strings.Contains(run("nft list ruleset"), `"red"`) }
	reported := func() bool {
		return s.worker.report.has(segment.Condition{Kind: segment.HostOpen, Port: "red"}.Entry().Key)
	}
	run("nft flush ruleset")
	s.until(closed)

	s.stop()
	run("nft flush ruleset") // As an earlier release left it.
	if s.start(); !closed() || reported() {
		t.Errorf("after a start, closed is %v, and reported is %v", closed(), reported())
	}

	// The agent takes a namespace without the bridge's device for the wrong one.
	run("ip link set dev cairn down name other")
	s.until(reported)
	run("ip link set dev other name cairn")
	s.until(func() bool { return !reported() })
}
