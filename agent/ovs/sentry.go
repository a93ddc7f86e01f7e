package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent/internal/describe"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A tenant's first rule matches a port's number, so it misses the port's packets once that has another. A sentry lies below those
// rules and above the operator's flows. It takes an admission's prefix and VLAN from any port, stops the tenant's, and has table 0 look again.

// pastSentry is the bit of the last register that a sentry sets.
const pastSentry = admitted - 1

var (
	unchallenged = openflow.BitClear(openflow.LastRegister, pastSentry)
	challenge    = append(slices.Clip(stopTenants), openflow.SetBit(openflow.LastRegister, pastSentry), openflow.Resubmit(0))
	standBy      = []openflow.Action{openflow.TakeNothing()}
)

func sentry(m openflow.Match) openflow.Flow {
	return openflow.Flow{Priority: rule.SentryPriority, Cookie: rule.SentryCookie, Match: m.With(unchallenged), Actions: challenge}
}

// relief takes every frame while the table has no room for some sentry, and otherwise only keeps its place. It cannot always be
// on duty, since the second look heeds no setting for misses, by which a controller of OpenFlow 1.0 gets its packets.
func relief(actions []openflow.Action) openflow.Flow {
	f := sentry(nil)
	f.Priority, f.Actions = rule.SentryPriority-1, actions
	return f
}

var reliefKey = relief(nil).Key()

// sentries is what a session knows of them. All is by the sentry's key.
type sentries struct {
	standing map[string]openflow.Flow
	// admissions counts those that need each.
	admissions map[string]int
	// doubted has those that may be missing, altered or needless.
	doubted map[string]openflow.Flow
}

func newSentries() sentries {
	return sentries{map[string]openflow.Flow{}, map[string]int{}, map[string]openflow.Flow{}}
}

// noteForSentries takes in any change of a flow, before the session's own record of it.
func (s *session) noteForSentries(key string, e openflow.Change) {
	all := &s.sentries
	if _, was := all.standing[key]; was || e.Cookie == rule.SentryCookie {
		if delete(all.standing, key); !e.Remove && e.Cookie == rule.SentryCookie {
			all.standing[key] = e.Flow
		}
		if key != reliefKey {
			all.doubted[key] = e.Flow
		}
		s.owe(leftoverChore | sentryChore)
	}
	if s.countAdmission(s.rules[key], -1); !e.Remove {
		s.countAdmission(e.Flow, +1)
	}
}

func isAdmission(f openflow.Flow) bool {
	_, named := f.Match.Find(openflow.Metadata)
	_, admits := f.Match.Find(openflow.Register13)
	return f.Cookie == rule.GuardCookie && named && admits
}

func (s *session) countAdmission(f openflow.Flow, delta int) {
	if !isAdmission(f) {
		return
	}
	all, needed := &s.sentries, sentry(f.Match.Without(openflow.Metadata, openflow.Register13, openflow.LastRegister))
	key := needed.Key()
	if all.admissions[key] += delta; all.admissions[key] == 0 {
		delete(all.admissions, key)
	}
	all.doubted[key] = needed
	s.owe(sentryChore)
}

func (all *sentries) has(f openflow.Flow) bool {
	held, ok := all.standing[f.Key()]
	return ok && sameEffect(held, f) && held.HardTimeout == 0
}

// leavesUnguarded reports whether some admission has neither its sentry nor a relief to stand in for it.
func (all *sentries) leavesUnguarded() bool {
	if _, relieved := all.standing[reliefKey]; relieved {
		return false
	}
	for key := range all.admissions {
		if !all.has(sentry(all.standing[key].Match.Without(openflow.LastRegister))) {
			return true
		}
	}
	return false
}

// mend returns the way to just the sentries that the admissions need, and failing that, to their relief.
func (all *sentries) mend() (j job) {
	var removals, additions []openflow.Change
	for key, f := range all.doubted {
		_, stands := all.standing[key]
		switch wanted := sentry(f.Match.Without(openflow.LastRegister)); {
		case all.admissions[key] == 0 && stands:
			removals = append(removals, openflow.Change{Flow: f, Remove: true})
		case all.admissions[key] > 0 && !all.has(wanted):
			additions = append(additions, openflow.Change{Flow: wanted})
		default:
			delete(all.doubted, key)
		}
	}
	if len(additions) > 0 && !all.has(relief(challenge)) {
		j.fallbacks = append(j.fallbacks, []openflow.Change{{Flow: relief(challenge)}})
	}
	if !all.has(relief(standBy)) {
		additions = append(additions, openflow.Change{Flow: relief(standBy)})
	}
	j.changes, j.fallbacks = slices.Concat(removals, additions), append(j.fallbacks, removals)
	return j
}

// giveWay returns what makes room for some changes: the relief goes on duty, and a sentry goes for each flow that they set in table 0.
// Both must be in one bundle with those changes, or the sentries would take the room back.
func (all *sentries) giveWay(changes []openflow.Change) (room []openflow.Change) {
	needed := 0
	for _, c := range changes {
		if !c.Remove && c.Table == 0 {
			needed++
		}
	}
	for key, f := range all.standing {
		if len(room) == needed {
			break
		} else if key != reliefKey {
			room = append(room, openflow.Change{Flow: f, Remove: true})
		}
	}
	if len(room) == 0 {
		return nil
	}
	return append(room, openflow.Change{Flow: relief(challenge)})
}

// describeSentry returns the view's form of a flow that does just what a sentry or the relief does, or else nil.
func (ports portTable) describeSentry(f openflow.Flow) *pb.Flow {
	if f.Cookie != rule.SentryCookie {
		return nil
	}
	m := f.Match.Without(openflow.LastRegister)
	shown := &pb.Flow{Table: uint32(f.Table), Priority: uint32(f.Priority), Cookie: f.Cookie, Match: ports.describeMatch(m)}
	switch {
	case !f.Match.Equal(sentry(m).Match):
		return nil
	case sameEffect(f, relief(challenge)):
		shown.Actions = []*pb.Action{describe.Other(rule.StopTenants)}
	case sameEffect(f, relief(standBy)):
		shown.Actions = []*pb.Action{describe.Other(rule.Placeholder)}
	default:
		return nil
	}
	return shown
}
