package supervise

import (
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Recall catches up with a run that may be under way, as after a power cut, and returns how many of
// its faults are past. The history says whom `leader` meant, and when each controller was last seen.
// Call it before Start, with a zero time if time 0 is not yet known.
// Faults that fell due while the machine was off leave their condition, but no
// disk is wiped or rolled back for them.
func (s *Supervisor) Recall(zero time.Time) (played int, err error) {
	files, err := history.Files(s.History)
	if err != nil {
		return 0, err
	}
	hit, lastSeen := map[int]string{}, map[string]int64{}
	for _, file := range files {
		if file.Role != history.Controller && file.Role != history.Supervisor {
			continue
		}
		err := file.Scan(func(r *history.Record) error {
			if fault := r.GetFault(); fault != nil && fault.Action != string(workload.Restart) {
				hit[int(fault.Row)] = fault.Controller
			}
			if file.Role == history.Controller {
				lastSeen[file.Name] = max(lastSeen[file.Name], r.Time)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	for _, f := range s.folder.Faults {
		if len(lastSeen) == 0 || zero.IsZero() || time.Since(zero) < f.At {
			break
		}
		played++
		s.strike(played, f, s.targets(f.Target, hit[played]), false)
	}
	for _, m := range s.members {
		if seen := lastSeen[m.Name]; seen != 0 && m.own != nil && !m.Down && !m.Evicted {
			m.own.record.AddAt(time.UnixMicro(seen), m.own.fault(0, workload.Kill, history.PowerCut))
			m.own.note(0, workload.Restart, "")
		}
	}
	return played, nil
}
