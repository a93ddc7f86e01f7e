// Package history is the record of a drill: what switches, readers, controllers and operators sent
// and got. It only stores and loads, and judges nothing. lab/docs/history.md describes the format.
package history

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// The files of a history folder, besides the records.
const (
	// PlanFile is the signed founding plan.
	PlanFile = "plan"
	// TrustFile is the founding trust file.
	TrustFile = "trust"
)

const (
	magic     = "cairn history 1\n"
	extension = ".rec"
	// lengthSize is the size of the length that leads each record.
	lengthSize = 4
	// maxRecord is above the largest block's record.
	maxRecord = 8 << 20
)

// The args of a "kill" that was not in the schedule.
const (
	// Crashed is a controller that exited by itself.
	Crashed = "crashed"
	// PowerCut is a controller that vanished together with its supervisor.
	PowerCut = "power cut"
)

// Role is the kind of party that wrote a file.
type Role string

// The roles.
const (
	Switches   Role = "switches"
	Readers    Role = "readers"
	Writers    Role = "writers"
	Controller Role = "controller"
	Supervisor Role = "supervisor"
)

// File is the records of one life of one process.
type File struct {
	Path string
	Role Role
	// Name is a controller's name, or the number of a share of the switches or readers.
	Name string
}

// Files lists the record files in a history folder. The lives of one party are in order of time.
func Files(dir string) ([]File, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var files []File
	for _, entry := range entries {
		stem, ok := strings.CutSuffix(entry.Name(), extension)
		if !ok {
			continue
		}
		first, last := strings.Index(stem, "-"), strings.LastIndex(stem, "-")
		if first == last {
			return nil, fmt.Errorf("%s is not named ROLE-NAME-TIME%s", filepath.Join(dir, entry.Name()), extension)
		}
		files = append(files, File{Path: filepath.Join(dir, entry.Name()), Role: Role(stem[:first]), Name: stem[first+1 : last]})
	}
	return files, nil
}

// Scan calls visit for each record of the file, in order, and stops at the first error. The visitor
// may keep the records.
func (f File) Scan(visit func(*Record) error) error {
	m, err := f.Map()
	if err != nil {
		return err
	}
	defer m.Close()
	for _, raw := range m.Records() {
		record, err := raw.Copy()
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.Path, err)
		}
	}
	return nil
}
