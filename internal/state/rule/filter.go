package rule

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// A waypoint's rule sends a labelled packet to FilterTable. The switch's driver takes the label off and puts it
// aside, and hands the packet to the appliance if there is one, and then to the operator's LocalTable. What that sends
// to PassTable gets its label back, and is looked up in table 0 again. So a filter only says whether a packet goes on.
const (
	FilterTable = 250
	PassTable   = 251
	// FilterCookie marks the flows by which a driver does that.
	FilterCookie = Cookie | 8<<32
)

// The view shows each of those flows with one of these actions, and an output for the appliance's port.
const (
	// ToFilter looks the bare packet up in LocalTable. The flow is in FilterTable, or takes the appliance's packets in table 0.
	ToFilter = "to_filter"
	// ToAppliance comes before the output to the appliance.
	ToAppliance = "to_appliance"
	// FromFilter is the action of the flow in PassTable.
	FromFilter = "from_filter"
)

// These are the conditions of those flows.
const (
	// OverIPv4 asks what is under a label.
	OverIPv4 = "labelled IPv4"
	OverIPv6 = "labelled IPv6"
	// GivenBack takes the packets from an appliance that it was handed, and NotPassed all else at its ports.
	GivenBack = "given back"
	NotPassed = "not passed"
	// Mislabelled takes the packets that have come back from LocalTable under another service's label.
	Mislabelled = "mislabelled"
)

// The operator's flows in FilterTable are the switch's ingress filter. While it has one, a driver keeps flows at ScreenPriority
// that send there each IP packet that is NotScreened. What that sends to PassTable is looked up in table 0 again, by [LookAgain].
const (
	// ScreenPriority is above every first rule's.
	ScreenPriority = 60600
	NotScreened    = "not screened"
	// Placeholder is the action of those flows while there is no filter. They then take no packet.
	Placeholder = "placeholder"
)

// These conditions tell in LocalTable a packet that is to be filtered from one that is to be delivered.
const (
	BeingFiltered  = "reg13=1"
	BeingDelivered = "reg13=0"
)

// Filters reports whether a flow shows that its switch has a filter. It is the operator's, in LocalTable, and is not one for
// delivery: that says so, or has an output and says nothing. Only reports go by this, and no packet's way does.
func Filters(f *pb.Flow) bool {
	if f.Table != LocalTable || f.Cookie == MissCookie || f.Cookie == FilterCookie {
		return false
	}
	conditions := strings.Split(f.GetMatch().GetOther(), ",")
	return slices.Contains(conditions, BeingFiltered) || !slices.Contains(conditions, BeingDelivered) && !slices.ContainsFunc(f.Actions, outputs)
}

// outputs also knows the ports that the view has no name for, such as the bridge's own.
func outputs(a *pb.Action) bool {
	return a.GetOutput() != "" || strings.HasPrefix(a.GetOther(), "output:")
}

// MissCookie marks the stand-in for a table's setting, which sends the packets that no flow takes on to the next table.
// A stand-in with no action says that the switch's settings cannot be read.
const MissCookie = Cookie | 9<<32
