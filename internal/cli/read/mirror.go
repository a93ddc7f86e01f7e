package read

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const preciseTime = "2006-01-02T15:04:05.000Z"

// mirrored is reading, for a command that only a mirror can answer.
func (a app) mirrored(cmd *cobra.Command, run func(call) (report, error)) *cobra.Command {
	cmd.Flags().String(mirrorFlag, config.DefaultMirrorAddress, "the mirror's `ADDRESS`, or its URL")
	return a.running(cmd, run)
}

func flowsFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("flows", false, "show flows too") }

func linkName(l *client.Link) string {
	if l.GetB() == "" {
		return fmt.Sprintf("%s port %s", l.GetA(), l.GetAPort())
	}
	return fmt.Sprintf("%s port %s to %s port %s", l.GetA(), l.GetAPort(), l.GetB(), l.GetBPort())
}

func linkState(l *client.Link) string {
	switch {
	case l == nil:
		return "neither planned nor up"
	case l.Unvouched:
		return fmt.Sprint("unvouched at cost ", l.Cost)
	case l.Usable:
		return fmt.Sprint("usable at cost ", l.Cost)
	}
	return l.Why
}

func policyState(p *client.Policy) string {
	if p == nil {
		return "none"
	}
	return "via " + p.ViaRole
}

func switchState(s *client.Switch) string {
	if s == nil {
		return "not in the plan"
	}
	text := fmt.Sprintf("%s in %s with key %d", s.Role, s.Region, s.KeyGeneration)
	for i, holds := range []bool{s.Revoked, s.Drained, s.Silent, s.Absent, s.FlowsFull, s.Contested, s.Restored} {
		if holds {
			text += []string{" (revoked)", " (drained)", " (silent)", " (absent)", " (flows full)", " (contested)", " (restored)"}[i]
		}
	}
	return text
}

func displacedIf(displaced bool) string {
	if displaced {
		return " (displaced: one of the operators' services has its traffic)"
	}
	return ""
}

func serviceNow(s *pb.ServiceDifference) string {
	if s.Displaced == s.WasDisplaced && proto.Equal(s.Before, s.After) {
		return fmt.Sprint("the same at revision ", s.Revision)
	}
	return serviceState(s.After) + displacedIf(s.Displaced)
}

// contrast joins two summaries. Where those are alike, it adds the fields in which their messages differ.
func contrast(was, now string, before, after proto.Message) string {
	a, b := before.ProtoReflect(), after.ProtoReflect()
	for i, fields, alike := 0, a.Descriptor().Fields(), was == now; alike && i < fields.Len(); i++ {
		if f := fields.Get(i); !a.Get(f).Equal(b.Get(f)) {
			was, now = fmt.Sprintf("%s (%s %q)", was, f.Name(), fieldText(a, f)), fmt.Sprintf("%s (%s %q)", now, f.Name(), fieldText(b, f))
		}
	}
	return fmt.Sprintf("was %s, now %s", was, now)
}

func fieldText(m protoreflect.Message, f protoreflect.FieldDescriptor) string {
	if f.Message() != nil && !f.IsList() {
		return strings.Trim(protojson.MarshalOptions{}.Format(m.Get(f).Message().Interface()), `"`)
	}
	return m.Get(f).String()
}

// describeDifference says what is so now, and in a word what was.
func describeDifference(d *client.Difference) string {
	switch kind := d.Kind.(type) {
	case *pb.Difference_Link:
		was, _, _ := strings.Cut(linkState(kind.Link.Before), ": ") // No colon in a time has a space after it.
		now := linkState(kind.Link.After)
		if before, after := planned(kind.Link.Before), planned(kind.Link.After); before != after {
			was, now = was+before, now+after
		}
		return fmt.Sprintf("link %s: %s", linkName(cmp.Or(kind.Link.After, kind.Link.Before)), contrast(was, now, kind.Link.Before, kind.Link.After))
	case *pb.Difference_Flow:
		f := cmp.Or(kind.Flow.After, kind.Flow.Before, new(client.Flow))
		actions := func(f *client.Flow) string {
			if f == nil {
				return "absent"
			}
			return cmp.Or(strings.Join(f.Actions, ","), "drop")
		}
		if f.Entry != "" {
			return fmt.Sprintf("%s %s %s: %s", f.Entry, kind.Flow.Switch, f.OtherMatch, contrast(actions(kind.Flow.Before), actions(kind.Flow.After), kind.Flow.Before, kind.Flow.After))
		}
		return fmt.Sprintf("flow %s table %d priority %d prefix %v in port %v label %v other %v: %s", kind.Flow.Switch,
			f.Table, f.Priority, orDash(f.Prefix), orDash(f.InPort), orDash(f.Label), orDash(f.OtherMatch),
			contrast(actions(kind.Flow.Before), actions(kind.Flow.After), kind.Flow.Before, kind.Flow.After))
	case *pb.Difference_Switch:
		s := kind.Switch
		return fmt.Sprintf("switch %s: %s", cmp.Or(s.After, s.Before).GetName(), contrast(switchState(s.Before), switchState(s.After), s.Before, s.After))
	case *pb.Difference_Policy:
		p := cmp.Or(kind.Policy.After, kind.Policy.Before)
		return fmt.Sprintf("policy from %s to %s: was %s, now %s", p.GetFromRegion(), p.GetToRegion(), policyState(kind.Policy.Before), policyState(kind.Policy.After))
	case *pb.Difference_Service:
		s := kind.Service
		return fmt.Sprintf("service %s: was %s, now %s", path.Join(s.Application, cmp.Or(s.After, s.Before).GetName()), serviceState(s.Before)+displacedIf(s.WasDisplaced), serviceNow(s))
	case *pb.Difference_Plan:
		return fmt.Sprintf("plan: now %.6x", kind.Plan)
	case *pb.Difference_Conviction:
		return fmt.Sprintf("CONVICTED %s: %s", kind.Conviction.Controller, kind.Conviction.What)
	}
	return "a difference that this release does not know"
}

type updateReport struct {
	tag
	Differences []message[*client.Difference] `json:"differences"`
}

func (a app) watch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Print each change of the view as it commits, through a mirror",
		Long: `Watch prints every change in order until it is interrupted, and says when the view turns stale
or fresh. It resumes by itself if the connection breaks. If it cannot do so without a gap, it fails
and says to start again. It also fails once its key is refused. With --json each line is one version.`,
		Args: cobra.NoArgs,
	}
	flows, after := flowsFlag(cmd), cmd.Flags().Uint64("after", 0, "start after this `VERSION` instead of the newest")
	return a.mirrored(cmd, func(c call) (report, error) {
		lines, p := json.NewEncoder(c.out), newPrinter(c.out)
		var told *tag
		for u, err := range c.Watch(c.ctx, client.AsOf{Version: *after}, *flows) {
			if c.ctx.Err() != nil {
				break
			} else if err != nil {
				return nil, err
			}
			r := updateReport{tagOf(u.AsOf), messages(u.Differences)}
			turned := told == nil || told.Stale != r.Stale
			switch told = &r.tag; {
			case !turned && len(r.Differences) == 0:
			case c.asJSON:
				err = lines.Encode(r)
			default:
				for _, d := range u.Differences {
					p.line("%s %d %s", r.Time.Format(preciseTime), r.Version, describeDifference(d))
				}
				if turned {
					r.print(p)
				}
				err = p.Flush()
			}
			if err != nil {
				return nil, err
			}
		}
		return nil, nil
	})
}

type diffReport struct {
	From        uint64                        `json:"from"`
	To          uint64                        `json:"to"`
	Stale       bool                          `json:"stale"`
	AgeMS       int64                         `json:"age_ms"`
	Differences []message[*client.Difference] `json:"differences"`
}

func (a app) diff() *cobra.Command {
	var versions [2]uint64
	var times [2]moment
	cmd := &cobra.Command{
		Use:   "diff VERSION [VERSION]",
		Short: "Show what differs between two versions, or one and the newest, through a mirror",
		Long:  "With an archive, a TIME can stand for either VERSION.\n\n" + momentHelp,
		Args: cobra.MatchAll(cobra.RangeArgs(1, 2), func(_ *cobra.Command, args []string) error {
			for i, arg := range args {
				if !times[i].IsZero() {
					return errors.New("give the second VERSION or --at, and not both")
				} else if versions[i], _ = strconv.ParseUint(arg, 10, 64); versions[i] > 0 {
					continue
				} else if err := times[i].Set(arg); err != nil {
					return fmt.Errorf("%q is not a version; they count from 1, and %w", arg, err)
				}
			}
			return nil
		}),
	}
	flows := flowsFlag(cmd)
	cmd.Flags().Var(&times[1], atFlag, "compare with the version of this `TIME`, instead of the newest")
	return a.mirrored(cmd, func(c call) (report, error) {
		for i, at := range times {
			if err := c.resolve(at, &versions[i]); err != nil {
				return nil, err
			}
		}
		diff, err := c.Diff(c.ctx, versions[0], versions[1], *flows)
		if err != nil {
			return nil, err
		}
		return diffReport{diff.From, diff.To, diff.Stale, diff.Age.Milliseconds(), messages(diff.Differences)}, nil
	})
}

func (r diffReport) print(p *printer) {
	tag{Version: r.To, Stale: r.Stale, AgeMS: r.AgeMS}.print(p)
	p.line("from version %d to %d, differences: %d", r.From, r.To, len(r.Differences))
	for _, d := range r.Differences {
		p.line("%s", describeDifference(d.of))
	}
}
