package workload

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// Action is what a fault does to its target.
type Action string

// The actions.
const (
	Kill     Action = "kill"
	Crash    Action = "crash"    // the machine dies: it closes no connection, and keeps only what it has synced
	Wipe     Action = "wipe"     // kill, and empty the disk
	Rollback Action = "rollback" // kill, and put back the disk of Fault.Back before
	Restart  Action = "restart"  // undoes Kill, Crash, Wipe and Rollback
	Pause    Action = "pause"
	Resume   Action = "resume"
	Isolate  Action = "isolate"
	Heal     Action = "heal"
	StartLie Action = "lie"    // adds Fault.Lie to the target's lies
	Honest   Action = "honest" // ends every lie, and has the operators pardon the target
	Evict    Action = "evict"  // has the operators replace the target by a new controller with a new key
	Wire     Action = "wire"   // has the operators, at the target's machine, plan Fault.Links more links
)

// Actions lists every action.
var Actions = []Action{Kill, Crash, Wipe, Rollback, Restart, Pause, Resume, Isolate, Heal, StartLie, Honest, Evict, Wire}

// Undoes reports whether the action ends a fault.
func (a Action) Undoes() bool { return a == Restart || a == Resume || a == Heal || a == Honest }

// Target is whom a fault hits: a controller ("c1"), a site ("dc1"), [Leader], [Next] or [All].
type Target string

// The targets that depend on the moment.
const (
	Leader Target = "leader" // the leader of the highest term
	Next   Target = "next"   // the leader of the term after that
	All    Target = "all"    // every controller under the fault that is being undone
)

const maxControllers, sites = 31, 3

// maxWired is about as many links as fit in one plan change.
const maxWired = 30_000

// Controller returns the number of the controller that t names, counted from 1.
func (t Target) Controller() (number int, ok bool) { return t.numbered("c", maxControllers) }

// Site returns the number of the site that t names, counted from 1.
func (t Target) Site() (number int, ok bool) { return t.numbered("dc", sites) }

// FollowsTerm reports whether it takes the term to say whom t names.
func (t Target) FollowsTerm() bool { return t == Leader || t == Next }

func (t Target) numbered(prefix string, most int) (int, bool) {
	n, err := strconv.Atoi(strings.TrimPrefix(string(t), prefix))
	if err != nil || n < 1 || n > most || string(t) != prefix+strconv.Itoa(n) {
		return 0, false
	}
	return n, true
}

func (t Target) check(a Action) error {
	_, isController := t.Controller()
	_, isSite := t.Site()
	switch {
	case t == All && !a.Undoes():
		return fmt.Errorf("all goes only with restart, resume, heal and honest, not with %s", a)
	case isSite && a == Evict:
		return fmt.Errorf("evict replaces one controller at a time, not all of %s", t)
	case a == Wire && !isController:
		return fmt.Errorf("wire needs the controller at whose machine the operators work, such as c1, and not %.80q", t)
	case t == All || t.FollowsTerm() || isController || isSite:
		return nil
	}
	return fmt.Errorf("%.80q is not c1 to c%d, dc1 to dc%d, leader, next or all", t, maxControllers, sites)
}

// Fault is a row of faults.csv.
type Fault struct {
	At     time.Duration
	Action Action
	Target Target
	Back   time.Duration // for Rollback
	Lie    Lie           // for StartLie
	Links  int           // for Wire
}

// Arg returns the fault's arg cell.
func (f Fault) Arg() string {
	switch f.Action {
	case Rollback:
		return formatMillis(f.Back)
	case Wire:
		return strconv.Itoa(f.Links)
	default:
		return f.Lie.String()
	}
}

// String describes the fault without its time, as in "lie leader slow:2000".
func (f Fault) String() string {
	return strings.TrimSpace(fmt.Sprintf("%s %s %s", f.Action, f.Target, f.Arg()))
}

var faultsSchema = netfile.Schema{Required: []string{"at_ms", "action", "target"}, Optional: []string{"arg"}}

// ReadFaults reads the faults from the folder dir, and puts them in order of
// time. Those of one instant keep the order of their rows.
func ReadFaults(dir string) ([]Fault, error) {
	const at, action, target, arg = 0, 1, 2, 3
	faults, err := readRows(filepath.Join(dir, FaultsFile), faultsSchema, func(r *netfile.Row) Fault {
		f := Fault{At: readMillis(r, at), Action: netfile.Keyword(r, action, Actions), Target: Target(strings.ToLower(r.Text(target)))}
		r.Check(target, f.Target.check(f.Action))
		switch {
		case f.Action == Rollback:
			f.Back = readMillis(r, arg)
		case f.Action == Wire:
			f.Links = int(r.Uint(arg, 1, maxWired))
		case f.Action == StartLie:
			lie, err := ParseLie(r.Text(arg))
			r.Check(arg, err)
			f.Lie = lie
		case r.Text(arg) != "":
			r.Failf("arg: %s takes none, but the row has %.80q", f.Action, r.Text(arg))
		}
		return f
	})
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults, err
}

// WriteFaults stores faults in the folder dir.
func WriteFaults(dir string, faults []Fault) error {
	return netfile.WriteTable(filepath.Join(dir, FaultsFile), faultsSchema.Columns(), func(t *netfile.TableWriter) {
		for _, f := range faults {
			t.Row(formatMillis(f.At), string(f.Action), string(f.Target), f.Arg())
		}
	})
}

// CheckTargets refuses faults that name a controller beyond a cluster's size.
func CheckTargets(faults []Fault, controllers int) error {
	for _, f := range faults {
		if number, ok := f.Target.Controller(); ok && number > controllers {
			return fmt.Errorf("%s: %q at %s ms, but the cluster has %d controllers", FaultsFile, f, formatMillis(f.At), controllers)
		}
	}
	return nil
}

// Crashes reports whether any of the faults is a Crash.
func Crashes(faults []Fault) bool {
	return slices.ContainsFunc(faults, func(f Fault) bool { return f.Action == Crash })
}

// Evictions counts the faults that bring in a new controller.
func Evictions(faults []Fault) (n int) {
	for _, f := range faults {
		n += count(f.Action == Evict)
	}
	return n
}
