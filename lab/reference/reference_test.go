package reference

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestReferenceOfCommands(t *testing.T) {
	Check(t, "commands.md", "cairnctl", Commands(cli.Root()))
}

func TestReferenceOfAlerts(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct {
				Alert, For  string
				Labels      struct{ Severity string }
				Annotations struct{ Summary, Description string }
			}
		}
	}
	text, err := os.ReadFile("../../deploy/alerts.yml")
	must.Pass(t, err)
	must.Pass(t, yaml.Unmarshal(text, &file))
	template := regexp.MustCompile(`{{ with .* end }}|{{ \$(?:labels\.)?(\w+) }}`)
	placeholders := strings.NewReplacer("VALUE", "N", "FROM", "CONTROLLER")
	rows := map[string]string{}
	for _, group := range file.Groups {
		for _, r := range group.Rules {
			if r.Alert == "" {
				continue
			}
			summary := template.ReplaceAllStringFunc(r.Annotations.Summary, func(action string) string {
				return placeholders.Replace(strings.ToUpper(template.ReplaceAllString(action, "$1")))
			})
			rows[r.Labels.Severity] += row(code(r.Alert), r.For, summary+" "+r.Annotations.Description)
		}
	}
	for severity, of := range rows {
		Check(t, "alerts.md", severity, table(of, "Alert", "After", "Meaning, and what to do"))
	}
}
