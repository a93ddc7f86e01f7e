package client

import (
	"cmp"
	"context"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The facts are the API's own messages.
type (
	// Switch is a switch's enrolment, the position of its stream, and its links.
	Switch = pb.SwitchInfo
	// Link is a link that is planned or up, and why it is not in use if it is not.
	Link = pb.LinkInfo
	// Policy says that every route from one region to another must pass through a switch of some role.
	Policy = pb.PolicyInfo
	// Flow is one of a switch's own or, if its Entry is set, something that Cairn has installed there or a condition of the switch.
	Flow = pb.FlowInfo
	// Accusation is a committed proof that a controller lied.
	Accusation = pb.AccusationInfo
)

// Switch returns the switch with that name.
func (c *Client) Switch(ctx context.Context, name string, options ...ReadOption) (*Switch, AsOf, error) {
	return look(ctx, c, options, question[lookup.Result[*Switch]]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Switch{Switch: name}, Ducts: true, Capacities: true}, lookup.Detailed(lookup.Switch(name), lookup.Provable),
	})
}

// Link returns the link at a port, with that port as its end A.
func (c *Client) Link(ctx context.Context, sw, port string, options ...ReadOption) (*Link, AsOf, error) {
	return look(ctx, c, options, question[lookup.Result[*Link]]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Link{Link: &pb.PortName{Switch: sw, Port: port}}, Ducts: true, Capacities: true},
		lookup.Detailed(lookup.Link(sw, port), lookup.Provable),
	})
}

// Accusations returns every conviction, pardoned or not, by controller and then by age.
func (c *Client) Accusations(ctx context.Context, options ...ReadOption) ([]*Accusation, AsOf, error) {
	return look(ctx, c, options, question[lookup.Result[[]*Accusation]]{
		&pb.ProveRequest{Lookup: &pb.ProveRequest_Accusations{Accusations: true}}, lookup.Accusations(),
	})
}

// Flows returns all the flows of a switch, by rising table, priority and prefix.
func (c *Client) Flows(ctx context.Context, sw string, options ...ReadOption) (flows []*Flow, asOf AsOf, err error) {
	asOf, err = c.aboutSwitch(ctx, sw, options, func(ctx context.Context, h head, id ident.Switch) error {
		entries, _, err := c.scan(ctx, h, []merkle.Range{lookup.FlowRange(id)})
		if err != nil {
			return err
		}
		flows = make([]*Flow, len(entries))
		for i := 0; i < len(entries) && err == nil; i++ {
			_, flows[i], err = lookup.DecodeFlow(entries[i])
		}
		return err
	})
	if err != nil {
		return nil, asOf, err
	}
	return flows, asOf, nil
}

// Receipt returns a proof of how far a switch's reports have been saved, which can be checked offline.
func (c *Client) Receipt(ctx context.Context, sw string, options ...ReadOption) (receipt *pb.ReceiptExhibit, asOf AsOf, err error) {
	asOf, err = c.aboutSwitch(ctx, sw, options, func(ctx context.Context, h head, id ident.Switch) error {
		got, err := prove(ctx, c, h, question[fact.Stream]{
			&pb.ProveRequest{Lookup: &pb.ProveRequest_Stream{Stream: uint32(id)}}, lookup.Timeless(fact.StreamOf(id)),
		})
		if err == nil {
			receipt = &pb.ReceiptExhibit{Version: got.Version, Switch: uint32(id), Stream: got.Proof}
		}
		return err
	})
	return receipt, asOf, err
}

// aboutSwitch is a read that first turns a switch's name into its number.
func (c *Client) aboutSwitch(ctx context.Context, name string, options []ReadOption, then func(context.Context, head, ident.Switch) error) (AsOf, error) {
	return c.read(ctx, gatherOptions(options), func(ctx context.Context, h head) (stamp, error) {
		defer c.keep(h)()
		got, err := prove(ctx, c, h, question[lookup.Result[ident.Switch]]{
			&pb.ProveRequest{Lookup: &pb.ProveRequest_Named{Named: name}}, lookup.Named(name),
		})
		if err := cmp.Or(err, got.value.Err); err != nil {
			return got.stamp, err
		}
		return got.stamp, then(ctx, h, got.value.Value)
	})
}
