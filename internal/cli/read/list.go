package read

import (
	"encoding/json"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// owning gives cmd an argument and a flag, either of which says whose services are meant.
func owning(cmd *cobra.Command) (application func(call) (string, error)) {
	keyPath := cmd.Flags().String("key", "", "the application's key `FILE`, in place of its name")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) > 1 || (len(args) == 1) == (*keyPath != "") {
			return errors.New("name one application, or give its --key")
		}
		return nil
	}
	return func(c call) (string, error) {
		if len(c.args) == 1 {
			return c.args[0], nil
		}
		key, err := config.ReadKey[keys.Application](*keyPath)
		if err != nil {
			return "", err
		}
		return key.Public().String(), nil
	}
}

type listReport struct {
	tag
	Services   []message[*client.ServiceStatus] `json:"services"`
	Removed    []string                         `json:"removed,omitempty"`
	Unfiltered []string                         `json:"unfiltered_waypoints,omitempty"`
	via        string
}

func (r listReport) print(p *printer) {
	if r.tag.print(p); r.via != "" {
		p.line("services via %s: %d", r.via, len(r.Services))
	}
	printUnfiltered(p, r.Unfiltered, 8)
	printServices(p, r.Services...)
	for _, name := range r.Removed {
		p.line("%s is removed", name)
	}
}

func (a app) serviceList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [APPLICATION]",
		Short:   "List an application's saved services, or all that cross a switch or port, and how each stands",
		Example: "  cairnctl service list shop\n  cairnctl service list --via ams-c1:xe-0/0/1",
	}
	application := owning(cmd)
	via := cmd.Flags().String("via", "", "list every owner's services that start at, end at or cross this `SWITCH[:PORT]`")
	oneOwner := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch {
		case !cmd.Flags().Changed("via"):
			return oneOwner(cmd, args)
		case len(args) > 0 || cmd.Flags().Changed("key"):
			return errors.New("--via lists the services of every owner, so name none")
		case *via == "" || strings.HasSuffix(*via, ":"):
			return errors.New("--via takes SWITCH or SWITCH:PORT")
		}
		return nil
	}
	find := func(c call) ([]*client.ServiceStatus, client.AsOf, error) {
		if sw, port, _ := strings.Cut(*via, ":"); *via != "" {
			return c.ServicesVia(c.ctx, sw, port, c.options...)
		}
		owner, err := application(c)
		if err != nil {
			return nil, client.AsOf{}, err
		}
		return c.ListServices(c.ctx, owner, c.options...)
	}
	return a.reading(cmd, func(c call) (report, error) {
		list, asOf, err := find(c)
		if err != nil {
			return nil, err
		}
		unfiltered, _, err := c.Unfiltered(c.ctx, c.options...)
		if err != nil {
			return nil, err
		}
		return listReport{tag: tagOf(asOf), Services: messages(list), Unfiltered: unfiltered, via: *via}, nil
	})
}

func (a app) serviceWatch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [APPLICATION]",
		Short: "List an application's services, and then each that changes, until interrupted",
	}
	application := owning(cmd)
	cmd.Flags().String(mirrorFlag, "", "ask only the mirror at this `ADDRESS`")
	return a.running(cmd, func(c call) (report, error) {
		owner, err := application(c)
		if err != nil {
			return nil, err
		}
		for u, err := range c.WatchServices(c.ctx, owner) {
			switch r := (listReport{tag: tagOf(u.AsOf), Services: messages(u.Changed), Removed: u.Removed}); {
			case c.ctx.Err() != nil:
				return nil, nil
			case err != nil:
			case c.asJSON:
				err = json.NewEncoder(c.out).Encode(r)
			default:
				err = show(c.out, r, false)
			}
			if err != nil {
				return nil, err
			}
		}
		return nil, nil
	})
}
