package drill

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/report"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/export"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// shownViolations is how many violations are printed. All are in result.json.
const shownViolations = 20

// reading gives a workload. Reading a large one takes as long as checking much of its record.
type reading func() (*workload.Workload, error)

// merge measures and checks the records and exports in o, and writes the result and the report.
// The history must have adopted the run's plan. Begun, unless nil, is a measuring of it that has yet to finish.
func merge(o out, read reading, begun *result.Measuring, trouble []string) (*result.Result, error) {
	var r *result.Result
	var verdict *check.Report
	var group errgroup.Group
	read = sync.OnceValues(read)
	group.Go(func() error {
		w, err := read()
		if begun != nil {
			r, err = begun.Finish()
		} else if err == nil {
			r, err = result.Measure(o.history(), w)
		}
		return err
	})
	group.Go(func() (err error) {
		options := []check.Option{check.WithWorkloadFrom(func() *workload.Workload {
			w, _ := read() // The measuring returns the error.
			return w
		})}
		if _, err := os.Stat(o.export()); err == nil {
			options = append(options, check.WithExports(o.export()))
		}
		verdict, err = check.Run(o.history(), options...)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	r.Violations = append(r.Violations, slices.Concat(verdict.Violations, trouble)...)
	r.Checked = verdict.Checked
	r.Checked["exported paths"] = r.CheckPaths(o.export())
	r.Promise.Broken = append(r.Promise.Broken, export.Failures(o.export())...)

	text, err := json.MarshalIndent(r, "", "  ")
	var page bytes.Buffer
	if err := errors.Join(err, report.Write(&page, r)); err != nil {
		return nil, err
	}
	return r, errors.Join(os.WriteFile(o.result(), append(text, '\n'), 0o644), os.WriteFile(o.report(), page.Bytes(), 0o644))
}

// conclude prints a result with its headline figures last, and returns an error unless it passed.
func conclude(to io.Writer, r *result.Result) error {
	for _, v := range r.Violations[:min(len(r.Violations), shownViolations)] {
		_, _ = fmt.Fprintln(to, "violation:", v)
	}
	for _, lost := range r.Updates.FirstLost {
		_, _ = fmt.Fprintln(to, "lost:", lost)
	}
	_, err := fmt.Fprintf(to, "\n%s\n", r.Headline())
	return cmp.Or(err, r.Verdict())
}
