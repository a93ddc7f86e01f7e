// Package runfolder prepares and reads a run folder: a founded cluster, and each part's share of a
// workload. A copy of the folder and a start time are all that a part needs, on any machine.
package runfolder

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// format is the version of everything that the lab itself keeps in the folder.
const format = 1

const (
	manifestFile  = "lab.json"
	questionsFile = "questions"
	sharesDir     = "shares"
)

// Folder is a run folder's place and manifest.
type Folder struct {
	Dir        Dir `json:"-"`
	Format     int
	RoundTrips wan.RoundTrips
	Services   int
	// Sold says that services have bandwidths, and links capacities.
	Sold bool
	// Large says that the switches' processes must be sparing with memory.
	Large bool
	// Cores is as in Options.
	Cores int
	// Controllers are the founding ones.
	Controllers []bootstrap.Controller
	Faults      []workload.Fault
	// Shares are the places of the processes that play the switches.
	Shares []Place
	// Span is the length of the schedule.
	Span time.Duration
}

// Place is where a process listens.
type Place struct{ Site, Address string }

// Dir is the path of a run folder.
type Dir string

// Path returns the path of something in the folder.
func (d Dir) Path(elem ...string) string { return filepath.Join(string(d), filepath.Join(elem...)) }

// Open reads the manifest.
func (d Dir) Open() (*Folder, error) {
	text, err := os.ReadFile(d.Path(manifestFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a run folder; make one with cairn-lab prepare: %w", d, err)
	}
	f := &Folder{Dir: d}
	if err := json.Unmarshal(text, f); err != nil {
		return nil, fmt.Errorf("%s: %w", d.Path(manifestFile), err)
	}
	if f.Format != format {
		return nil, fmt.Errorf("%s has format %d, and this program reads %d; prepare it again", d, f.Format, format)
	}
	return f, nil
}

// Share reads one share of the switches.
func (d Dir) Share(number int) (*Share, error) {
	return load[Share](d.Path(sharesDir, strconv.Itoa(number)))
}

// Questions reads the readers' work.
func (d Dir) Questions() (*Questions, error) { return load[Questions](d.Path(questionsFile)) }

func load[T any](path string) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value := new(T)
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(value); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func save(path string, value any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(value), file.Close())
}
