package api_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAWriteIsSavedOnceAndABadOneIsExplained(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		server := remote.Controller(transport.NewIdentity(cluster.Reader), cluster.Dial, &cluster.Plan.Roster().Members[0])
		defer server.Close()
		cluster.SaveWrites()
		signed := func(name string, number uint64, more string) *pb.WriteRequest {
			body := append(must.Get((&pb.Write{Application: name, Generation: 1, Number: number}).MarshalVT()), more...)
			return &pb.WriteRequest{Write: body, Signature: key.Sign(keys.Write, cluster.Plan.Cluster(), ident.Sum(body))}
		}
		const removeX = "\x22\x03\x12\x01x"
		together := func(first, second *pb.WriteRequest) *pb.WriteRequest {
			first.Following = []*pb.SignedWrite{{Write: second.Write, Signature: second.Signature}}
			return first
		}
		for _, c := range []struct {
			request *pb.WriteRequest
			code    connect.Code
			words   string
		}{
			{&pb.WriteRequest{}, connect.CodeInvalidArgument, "64 bytes"},
			{signed("shop", 1, "\xff"), connect.CodeInvalidArgument, "malformed"},
			{signed("shop", 1, strings.Repeat(removeX, 257)), connect.CodeInvalidArgument, "256 operations"},
			{signed("other", 1, ""), connect.CodePermissionDenied, "no key"},
			{&pb.WriteRequest{Write: signed("shop", 1, removeX).Write, Signature: signed("shop", 1, "").Signature}, connect.CodePermissionDenied, "did not sign"},
			{signed("shop", 0, ""), connect.CodeOutOfRange, "next number is 1"},
			{signed("shop", 5000, ""), connect.CodeFailedPrecondition, "next number is 1"},
			{signed("shop", 3, ""), connect.CodeUnavailable, "not saved yet"},
			{together(signed("shop", 1, ""), signed("shop", 3, "")), connect.CodeInvalidArgument, "next numbers"},
			{together(signed("shop", 1, ""), signed("other", 2, "")), connect.CodeInvalidArgument, "same key"},
			{together(signed("shop", 1, ""), &pb.WriteRequest{Write: signed("shop", 2, "").Write, Signature: make([]byte, 64)}), connect.CodePermissionDenied, "did not sign"},
			{&pb.WriteRequest{Following: slices.Repeat([]*pb.SignedWrite{{}}, 32)}, connect.CodeInvalidArgument, "at most 32"},
		} {
			if _, err := server.Write(t.Context(), c.request); connect.CodeOf(err) != c.code || !strings.Contains(err.Error(), c.words) {
				t.Errorf("want %v and %q, got %v", c.code, c.words, err)
			}
		}
		for _, operations := range []string{removeX, "", removeX} {
			r := must.Get(server.Write(t.Context(), signed("shop", 1, operations)))
			if rival := operations == ""; r.NextNumber != 2 || r.Superseded != rival || (r.Result == pb.WriteResult_WRITE_RESULT_APPLIED) == rival {
				t.Errorf("%q: got %v, superseded %v, and next %d", operations, r.Result, r.Superseded, r.NextNumber)
			}
		}
	})
}

func TestAStaleControllerGivesNoReceipt(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		server := remote.Controller(transport.NewIdentity(cluster.Reader), cluster.Dial, &cluster.Plan.Roster().Members[0])
		defer server.Close()
		cluster.SaveWrites()
		body := must.Get((&pb.Write{Application: "shop", Generation: 1, Number: 1}).MarshalVT())
		request := &pb.WriteRequest{Write: body, Signature: key.Sign(keys.Write, cluster.Plan.Cluster(), ident.Sum(body))}
		must.Get(server.Write(t.Context(), request))
		cluster.Servers[0].SetFresh(false)
		if r, err := server.Write(t.Context(), request); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("got %v, %v", r.GetResult(), err)
		}
	})
}
