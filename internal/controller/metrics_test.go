package controller_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// matches returns the distinct texts of a pattern's group.
func matches(pattern, text string) (found []string) {
	for _, m := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, m[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func TestTheManualAndTheAlertsNameTheMetricsThatAreServed(t *testing.T) {
	c := newCluster(t, 4)
	c.monitored = "c1"
	c.start(c.without()...)
	c.AwaitReady(c.without()...)
	c.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{}, Until: time.Now().Add(1000 * time.Second).UnixMicro()}}})
	c.awaitPage("/metrics", `cairn_drain_remaining_seconds{port="",switch="`)
	c.awaitPage("/metrics", `cairn_services{state="down"} 0`)
	c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return s.Release == program.Release() })

	page := must.Get(get(http.DefaultClient, "http://"+c.Spare+"/metrics"))
	if left := matches(`cairn_drain_remaining_seconds{.*} (\d{3,4})\b`, page); len(left) != 1 {
		t.Errorf("a drain of 1,000 s has %v left", left)
	}
	// These appear with their first count, or the first archive.
	served := matches(`# TYPE (cairn_\w+)`, page+"# TYPE cairn_refusals_total # TYPE cairn_offences_total # TYPE cairn_doubts_total"+
		"# TYPE cairn_archive_backlog_bytes # TYPE cairn_archive_silent_seconds # TYPE cairn_link_down")
	documented := matches("`(cairn_\\w+)", string(must.Get(os.ReadFile("../../docs/reference/metrics.md"))))
	documented = slices.DeleteFunc(documented, func(name string) bool {
		return strings.HasPrefix(name, "cairn_mirror_") || strings.HasPrefix(name, "cairn_agent_")
	})
	if !slices.Equal(served, documented) {
		t.Errorf("served:\n%v\ndocumented:\n%v", served, documented)
	}
	// A quantile is only guessed at within a bucket, so an alert's limit must be a bucket's bound.
	limits := regexp.MustCompile(`histogram_quantile.*?(cairn_\w+).* > ([\d.]+)`).FindAllStringSubmatch(string(must.Get(os.ReadFile("../../deploy/alerts.yml"))), -1)
	if len(limits) == 0 {
		t.Error("no alert is about a quantile")
	}
	for _, m := range limits {
		if !strings.Contains(page, m[1]+`{le="`+m[2]+`"}`) {
			t.Errorf("%s has no bound at %s", m[1], m[2])
		}
	}
	for _, name := range matches(`(cairn_\w+){job="cairn"`, string(must.Get(os.ReadFile("../../deploy/alerts.yml")))) {
		if !slices.Contains(served, strings.TrimSuffix(strings.TrimSuffix(name, "_bucket"), "_count")) {
			t.Errorf("an alert needs %s, which is not served", name)
		}
	}
}
