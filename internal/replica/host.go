package replica

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A watermark knows only of the votes that were cast under it. If an incarnation voted on a second machine, the first one's
// watermark would still pass the folder that was left there. So the folder names its machine, and on any other the controller
// votes only as a new incarnation, or after a recovery. Either is a quorum's decision, which the old folder's probe must meet.
//
// Until then the folder keeps its memory: it can be moved back, and counts as a survivor.

const movedWhy = "its data folder comes from another machine"

// moved reports whether the incarnation has voted on another machine since the last recovery. One boot is of one machine, whatever its name.
func (r *Replica) moved() bool {
	was, is := r.restart.host, r.host
	return was != nil && was.Recovery >= r.roster().LastRecovery && !bytes.Equal(was.Machine, is.GetMachine()) &&
		(len(was.Boot) == 0 || !bytes.Equal(was.Boot, is.GetBoot()))
}

// settleHere stores where the incarnation is about to vote.
func (r *Replica) settleHere() {
	if r.host == nil {
		return
	}
	here := &pb.Host{Machine: r.host.Machine, Boot: r.host.Boot, Watermark: r.host.Watermark, Recovery: r.roster().LastRecovery}
	if !proto.Equal(here, r.restart.host) {
		r.restart.host = here
		r.storeMemory()
	}
}
