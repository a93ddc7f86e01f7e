package carrier

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// query returns the first value that Prometheus gives.
func query(expression string) (string, error) {
	response, err := http.PostForm("http://127.0.0.1:9090/api/v1/query", url.Values{"query": {strings.ReplaceAll(expression, "$__rate_interval", "5m")}})
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return "", err
	}
	if len(answer.Data.Result) == 0 || answer.Data.Result[0].Value[1] == "NaN" {
		return "", fmt.Errorf("%s gives no number: %+v", expression, answer)
	}
	return answer.Data.Result[0].Value[1].(string), nil
}

func TestPrometheusAnswersEveryQueryOfTheDashboard(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	must.Pass(t, json.Unmarshal(must.Get(os.ReadFile("../../deploy/dashboard.json")), &dashboard))
	s := newSite(t)
	s.startMirror()
	s.start("prometheus --storage.tsdb.path metrics --web.listen-address 127.0.0.1:9090 --config.file %s", s.write("prometheus.yml", `
global: { scrape_interval: 1s, evaluation_interval: 1s }
rule_files: [%q]
scrape_configs:
  - { job_name: cairn, static_configs: [{ targets: %s }] }
  - { job_name: cairn-mirror, static_configs: [{ targets: [%q] }] }`, must.Get(filepath.Abs("../../deploy/alerts.yml")), must.Get(json.Marshal(s.metrics)), config.DefaultMirrorAddress))

	queries := map[string]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[panel.Title] = target.Expr
			must.Eventually(t, func() error {
				_, err := query(target.Expr)
				return err
			})
		}
	}
	await := func(want map[string]string) {
		t.Helper()
		for title, value := range want {
			must.Eventually(t, func() error {
				got, err := query(queries[title])
				if err == nil && got != value {
					err = fmt.Errorf("%s shows %s, want %s", title, got, value)
				}
				return err
			})
		}
	}
	await(map[string]string{"Fresh controllers": "4", "Spare controllers": "1", "Convicted": "0", "Silent switches": "0"})
	s.controllers[3].stop(syscall.SIGKILL)
	await(map[string]string{"Fresh controllers": "3", "Spare controllers": "0"})
}
