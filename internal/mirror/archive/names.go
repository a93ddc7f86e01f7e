package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
)

// file is a view of a version, a log of the blocks after it, or what made the next version alone.
type file struct {
	number, version uint64
	kind            string
	// One that fills a gap takes the number of the file before the gap. Epoch and part are 0 for all others.
	epoch, part uint64
}

func (f file) name() string {
	if f.part == 0 {
		return fmt.Sprintf("%08d-%012d%s", f.number, f.version, f.kind)
	}
	return fmt.Sprintf("%08d-%012d-%d-%d%s", f.number, f.version, f.epoch, f.part, f.kind)
}

func (f file) compare(o file) int {
	return cmp.Or(cmp.Compare(f.number, o.number), cmp.Compare(f.epoch, o.epoch), cmp.Compare(f.version, o.version), cmp.Compare(f.part, o.part))
}

func parseName(name string) (f file, ok bool) {
	_, _ = fmt.Sscanf(name, "%d-%d-%d-%d", &f.number, &f.version, &f.epoch, &f.part) // The last two may be missing.
	f.kind = filepath.Ext(name)
	return f, slices.Contains(kinds, f.kind) && f.name() == name
}

// An operator prunes by name, up to some view. So a view's name must come before those of the files that follow it. Numbers and versions
// are padded, but epochs and parts are not, and a name with neither comes last. Where that matters, the files are given other parts.

// patchNumber returns the number for what fills a gap after a file. After a view it is that of the missing log, if no later file is in the way.
func patchNumber(before file, later []file) uint64 {
	if before.kind == viewKind && before.part == 0 && len(later) > 0 && later[0].compare(file{number: before.number + 1, epoch: 1}) > 0 {
		return before.number + 1
	}
	return before.number
}

// renaming gives a file another name.
type renaming struct{ from, to file }

// renamings returns what puts a view and the later files of its number and version in order, or nil if they are. They
// keep their order in history after each step.
func renamings(files []file, view file) (steps []renaming) {
	kin := slices.DeleteFunc(slices.Clone(files), func(f file) bool {
		return f.number != view.number || f.version != view.version || f.compare(view) < 0
	})
	if !slices.ContainsFunc(kin, func(f file) bool { return f.name() < view.name() }) {
		return nil
	}
	digits := func(n uint64) int { return len(strconv.FormatUint(n, 10)) }
	first := slices.MaxFunc(kin, func(a, b file) int { return cmp.Compare(a.part, b.part) }).part + 1
	for digits(first) != digits(first+uint64(len(kin))) {
		first++
	}
	for i, f := range slices.Backward(kin) {
		steps = append(steps, renaming{f, file{f.number, f.version, f.kind, kin[len(kin)-1].epoch, first + uint64(i)}})
	}
	return steps
}

// arrange renames files until pruning by name is safe. It makes way for some that are yet to be written, and changes their names too.
func (a *Archive) arrange(coming ...*file) error {
	files, err := a.files()
	if err != nil {
		return err
	}
	for _, f := range coming {
		files = append(files, *f)
	}
	files = slices.DeleteFunc(files, func(f file) bool { return f.part == 0 && f.kind != viewKind })
	slices.SortFunc(files, file.compare)
	for i := range files {
		if files[i].kind != viewKind {
			continue
		}
		end := i + 1
		for end < len(files) && files[end].number == files[i].number {
			end++
		}
		for _, r := range renamings(files[i:end], files[i]) {
			if j := slices.IndexFunc(coming, func(f *file) bool { return *f == r.from }); j >= 0 {
				*coming[j] = r.to
			} else if err := a.rename(r); err != nil {
				return err
			}
			files[i+slices.Index(files[i:end], r.from)] = r.to
		}
	}
	return nil
}

func (a *Archive) rename(r renaming) error {
	from, to := a.path(r.from), a.path(r.to)
	if err := a.disk.Rename(from, to); err != nil {
		return err
	}
	a.survey.move(r.from, r.to)
	if err := a.disk.Rename(from+paritySuffix, to+paritySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return a.disk.SyncDir(a.dir)
}
