package apart

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// takePart fetches the run folder, plays this machine's parts until the judge has exported, and shelves the records.
func (r *run) takePart(ctx context.Context) error {
	if !r.marked(ready) {
		if err := r.awaitFolder(ctx, r.judge(), founded, r.folder()); err != nil {
			return err
		}
		syscall.Sync() // or a power cut would take the keys
		if err := r.mark(ready, ""); err != nil {
			return err
		}
	}
	start, err := r.awaitText(ctx, r.judge(), started)
	if err != nil {
		return err
	}
	playing, stop := context.WithCancel(ctx)
	var parts sync.WaitGroup
	for kind, names := range r.parts() {
		parts.Go(func() {
			err := r.runPart(playing, kind, names, start)
			if kind == "switches" && !r.marked(settled) {
				err = errors.Join(err, r.mark(settled, fmt.Sprint("the switches stopped before they settled: ", err)))
			}
			if err != nil && playing.Err() == nil {
				fmt.Fprintf(os.Stderr, "run %s: %s: %v\n", r.name, kind, err)
			}
		})
	}
	_, err = r.awaitText(ctx, r.judge(), exported)
	stop()
	parts.Wait()
	if err := cmp.Or(err, r.markWithFolder(ctx, recorded, r.path("out"))); err != nil {
		return err
	}
	if _, err := r.awaitText(ctx, r.judge(), gathered); err != nil {
		return err
	}
	return errors.Join(r.mark(finished, ""), os.RemoveAll(r.path("out")), os.Remove(r.path(string(recorded))))
}

// parts returns the arguments of each kind of cairn-lab part that runs here.
func (r *run) parts() map[string][]string {
	parts := map[string][]string{}
	for i, host := range r.placed() {
		if host == r.Self {
			parts["controller"] = append(parts["controller"], "c"+strconv.Itoa(i+1))
		}
	}
	seen := map[string]bool{}
	for _, h := range r.Switches {
		if h.Name == r.Self {
			parts["switches"] = []string{r.Self}
			if !seen[h.Site] {
				parts["readers"] = append(parts["readers"], h.Site)
			}
		}
		seen[h.Site] = true
	}
	return parts
}

func (r *run) runPart(ctx context.Context, kind string, names []string, start string) error {
	cmd := exec.CommandContext(ctx, r.Lab, slices.Concat([]string{"part", kind, r.folder()}, names,
		[]string{"--out", r.path("out"), "--start", start, "--profile=" + strconv.FormatBool(r.Profile)})...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.Stderr = os.Stderr
	said, err := cmd.StdoutPipe()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		return err
	}
	err = follow(said, func(trouble string) error { return r.mark(settled, trouble) })
	return errors.Join(err, cmd.Wait())
}

// follow reads what a part says to its end, and calls settle when its switches have all their receipts.
func follow(said io.Reader, settle func(trouble string) error) (err error) {
	var trouble string
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if late, is := strings.CutPrefix(lines.Text(), "loaded at +"); is {
			trouble = "the load ended " + late + " after the schedule began; allow it more time"
		}
		if strings.HasPrefix(lines.Text(), "settled") {
			err = settle(trouble)
		}
	}
	return err
}
