package operate

import (
	"encoding/csv"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// wish is a repeatable flag of "plan draft", whose value is one row of CSV.
type wish struct {
	flag, columns, usage string
	apply                func(d *change.Draft, cells []string) error
}

func named(flag, usage string, apply func(*change.Draft, string)) wish {
	return wish{flag, "NAME", usage, func(d *change.Draft, cells []string) error {
		apply(d, cells[0])
		return nil
	}}
}

// wishes apply in this order, removals first, whatever their order on the command line.
var wishes = []wish{
	named("remove-controller", "remove a controller; with --add, replace it", (*change.Draft).RemoveController),
	named("remove-key", "remove a reader's or on-call key by name, or any such key or an operator's by its text", (*change.Draft).RemoveKey),
	named("remove-service", "remove a service", (*change.Draft).RemoveService),
	named("revoke", "revoke a switch, until --add gives it a new key", (*change.Draft).Revoke),
	named("revoke-application", "refuse an application's writes, until --add gives it a new key; its services stay", (*change.Draft).RevokeApplication),
	named("pardon", "clear a controller's conviction under a new key, which 'rekey' makes and --add gives", (*change.Draft).Pardon),
	{"remove-policy", "FROM_REGION,TO_REGION", "remove a policy", func(d *change.Draft, c []string) error {
		d.RemovePolicy(c[0], c[1])
		return nil
	}},
	{"unwire", "SWITCH,PORT", "remove the link at a port", func(d *change.Draft, c []string) error {
		d.Unwire(netfile.Port{Switch: c[0], Name: c[1]})
		return nil
	}},
	{"move-controller", "NAME," + placeSyntax, "give a controller another site or address", func(d *change.Draft, c []string) error {
		place, err := parsePlace(c[0], c[1])
		d.MoveController(place)
		return err
	}},
	{"switch", "NAME,REGION,ROLE", "enrol a switch (with --add), or change its region or role", func(d *change.Draft, c []string) error {
		d.SetSwitch(netfile.Switch{Name: c[0], Region: c[1], Role: role(c[2])})
		return nil
	}},
	{"wire", "A,A_PORT,B,B_PORT,FLOOR", "add a link, or change its floor", func(d *change.Draft, c []string) error {
		floor, err := strconv.ParseUint(c[4], 10, 32)
		if err != nil {
			return fmt.Errorf("a floor is a whole number from 1 to %d", netfile.MaxCost)
		}
		d.Wire(netfile.Link{A: c[0], APort: c[1], B: c[2], BPort: c[3], Cost: uint32(floor)})
		return nil
	}},
	{"capacity", "SWITCH,PORT,RATE", "set what services may reserve of a link each way, as in 10G, or unlimited", func(d *change.Draft, c []string) error {
		rate, err := netfile.ParseRate(c[2])
		if err != nil && c[2] != "unlimited" {
			return fmt.Errorf("%.80q %w", c[2], err)
		}
		d.SetCapacity(netfile.Port{Switch: c[0], Name: c[1]}, rate)
		return nil
	}},
	{"policy", "FROM_REGION,TO_REGION,VIA_ROLE", "add or replace a policy", func(d *change.Draft, c []string) error {
		d.SetPolicy(netfile.Policy{FromRegion: c[0], ToRegion: c[1], Via: role(c[2])})
		return nil
	}},
	{"service", "NAME,PREFIX,FROM,TO[,COLUMN=VALUE]...", "add or replace a service, with any other columns of services.csv; PREFIX is e-line for an Ethernet line", func(d *change.Draft, c []string) error {
		s, err := netfile.ParseService(c)
		d.SetService(s)
		return err
	}},
	{"grant", "NAME,TERM[,TERM]...", "let an application (with --add) write services, or restate what it may; the terms are " + plan.TermsSyntax, func(d *change.Draft, c []string) error {
		g, err := plan.ParseTerms(c[0], c[1:])
		if err == nil {
			d.Grant(g)
		}
		return err
	}},
}

func role(text string) netfile.Role { return netfile.TidyVia(text) }

// settles returns the things that a flag decides, and what it makes of them. Removing a link decides nothing, since it frees the ports.
func settles(flag string, c []string) (things []string, outcome string) {
	switch kind := strings.TrimPrefix(strings.TrimPrefix(flag, "remove-"), "move-"); kind {
	case "policy":
		return []string{fmt.Sprintf("the policy from %s to %s", c[0], c[1])}, string(role(strings.Join(c[2:], "")))
	case "switch":
		return []string{"the switch " + c[0]}, fmt.Sprint(c[1], " ", role(c[2]))
	case "service", "controller":
		return []string{fmt.Sprintf("the %s %s", kind, c[0])}, fmt.Sprintf("%q", c[1:])
	case "grant", "revoke-application":
		return []string{"the application " + c[0]}, fmt.Sprintf("%q", c[1:])
	case "capacity":
		return []string{fmt.Sprintf("the capacity at port %s of %s", c[1], c[0])}, c[2]
	case "wire":
		things = []string{fmt.Sprintf("port %s of %s", c[1], c[0]), fmt.Sprintf("port %s of %s", c[3], c[2])}
		slices.Sort(things)
		return things, fmt.Sprintf("%q %s", things, c[4])
	}
	return nil, ""
}

// settled has, for each thing that a flag has decided, that flag and its outcome.
type settled map[string]struct{ flag, outcome string }

func (w wish) grant(d *change.Draft, value string, earlier settled) error {
	cells, err := csv.NewReader(strings.NewReader(value)).ReadAll()
	required, _, more := strings.Cut(w.columns, "[,")
	if least := strings.Count(required, ",") + 1; err != nil || len(cells) != 1 || len(cells[0]) < least || len(cells[0]) > least && !more {
		return fmt.Errorf("--%s takes %s, not %q", w.flag, w.columns, value)
	}
	for i, cell := range cells[0] {
		cells[0][i] = strings.TrimSpace(cell)
	}
	things, outcome := settles(w.flag, cells[0])
	for _, thing := range things {
		first, known := earlier[thing]
		if known && first.outcome != outcome {
			return fmt.Errorf("%s and --%s %s both set %s; keep one", first.flag, w.flag, value, thing)
		}
		first.flag, first.outcome = fmt.Sprintf("--%s %s", w.flag, value), outcome
		earlier[thing] = first
	}
	if err := w.apply(d, cells[0]); err != nil {
		return fmt.Errorf("--%s: %w", w.flag, err)
	}
	return nil
}

// draftFlags gives cmd the flags of every draft.
func draftFlags(cmd *cobra.Command) (note *string, life *time.Duration) {
	return cmd.Flags().String("note", "", "a line of `TEXT` for the signers and the log"),
		cmd.Flags().Duration("expires", 24*time.Hour, "how long the change may wait to be signed and applied")
}

func checkLife(life time.Duration) error {
	if life <= 0 {
		return errors.New("--expires takes a time above 0, such as 72h")
	}
	return nil
}

func (connect Connect) draft() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draft FILE",
		Short: "Draft a change for the operators to sign, and show what it does",
		Long: `Draft writes one change of the cluster's present plan to FILE. Flags combine, and most may
be repeated. A change may add, remove, replace or move one controller at most.`,
		Example: `  cairnctl plan draft change --network edited
  cairnctl plan draft change --switch e9,west,edge --add e9.pub --wire e9,1,a2,17,10
  cairnctl plan draft change --remove-controller c2 --add c8.pub`,
		Args: cobra.ExactArgs(1),
	}
	flags, start, show := cmd.Flags(), connect.starting(cmd), reporting(cmd)
	network := flags.String("network", "", "make the network that of the folder `DIR`; switches that it lacks are revoked")
	cards := flags.StringArray("add", nil, "add the keys in the card, or folder of cards, at `PATH`; for a known switch, this re-keys it")
	threshold := flags.Int("threshold", 0, "how many operators must sign later changes")
	latency := flags.Duration("latency", 0, "the promised 99th percentile of commits, from 50ms to 1m; it scales the timers and queues")
	rate := flags.Int("rate", 0, "the updates a second up to which the promise holds")
	var roundTrip time.Duration
	roundTripFlag(flags, &roundTrip)
	note, life := draftFlags(cmd)
	leave := forcing(cmd, "draft it even if a folder may undo newer changes or has a table with no rows, the new wiring ends a drain, a region looks mistyped, a port is named like 12.0, or a column of the services or policies is not read")
	ifChanged := flags.Bool("if-changed", false, "with nothing to change, say so, write no file, and succeed")
	values := make([]*[]string, len(wishes))
	for i, w := range wishes {
		values[i] = flags.StringArray(w.flag, nil, w.usage+": `"+w.columns+"`")
	}
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if err := errors.Join(config.RefuseExisting(args[0]), checkLife(*life)); err != nil {
			return err
		}
		added, err := card.Read(*cards...)
		if err != nil {
			return err
		}
		from, err := start()
		if err != nil {
			return err
		}
		base, now := from.plan, from.now
		d := change.NewDraft(base)
		checkFolder, err := setNetwork(cmd, d, base, *network)
		if err != nil {
			return err
		}
		earlier := settled{}
		for i, w := range wishes {
			for _, value := range *values[i] {
				if err := w.grant(d, value, earlier); err != nil {
					return err
				}
			}
		}
		var objections []error
		for _, path := range *cards {
			set, err := card.Read(path)
			if err != nil {
				return err
			}
			objections = append(objections, change.CheckCards(base, path, set))
		}
		d.Add(added)
		d.SetPromise(*latency, *rate, roundTrip)
		if flags.Changed("threshold") {
			d.SetThreshold(*threshold)
		}
		objections = append(objections, checkFolder())
		p, err := d.Finish(*note)
		if *ifChanged && errors.Is(err, change.ErrEmpty) && change.Together(objections...) == nil {
			if from.desk != "" {
				if err := connect.checkStanding(cmd.Context(), base); err != nil {
					return err
				}
			}
			return show(nothingToChange{[]change.Line{}})
		}
		if err != nil { // An objection may explain it, as that to an old folder does.
			return errors.Join(err, change.Together(objections...))
		}
		objections = append(objections, change.CheckRewiring(p, now), d.CheckNames(p))
		// A folder's draft is the same command after an edit, and any draft is under another file's name.
		subject := []string{"draft", filepath.Base(*network)}
		for i := 0; *network == "" && i < len(wishes); i++ {
			subject = append(subject, fmt.Sprintf("%q", slices.Sorted(slices.Values(*values[i]))))
		}
		refusal := from.desk.Objections(append(subject, *cards...)...)
		if err := leave.during(refusal, func() error { return leave.overrule(change.Together(objections...)) }); err != nil {
			return err
		}
		if p, err = change.EndingDrains(p, now); err != nil {
			return err
		}
		// A stale plan's time is long past. But a clock that is ahead must not prolong the change.
		if p, err = p.Expiring(now.Add(min(max(time.Since(now), 0), from.age+time.Minute)).Add(*life)); err != nil {
			return err
		}
		if p.BearsOnRoutes() {
			if err := from.study(p); err != nil {
				return err
			}
		}
		if err := config.CreateFile(args[0], p.Bytes(), 0o644); err != nil {
			return err
		}
		return showReview(show, changeDocument{p}, now)
	}
	return cmd
}
